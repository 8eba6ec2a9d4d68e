"""The draws of `split` are those of docs/internals/formats-splits.md, and stay those of `split-draws-1.json`.

`expected` follows that page, and uses nothing of Drumline or Polars.
"""

import datetime as dt
import json
import math
import struct
from decimal import Decimal
from pathlib import Path

import polars as pl
import pytest
from xxhash import xxh3_64_intdigest as xxh3

import drumline as dl
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.operators.key_draws import draws

KEPT = Path(__file__).with_name("split-draws-1.json")
EPOCH, MICROSECOND = dt.datetime(1970, 1, 1), dt.timedelta(microseconds=1)
TIMES = [dt.datetime(2027, 1, 8, 12, 30, 1, 5000), dt.datetime(1900, 1, 1)]
KEYS = {
    "Int8": ([0, -1, 127], pl.Int8),
    "Int64": ([1, -(2**63), 2**63 - 1], pl.Int64),
    "UInt64": ([2**64 - 1, 2**63], pl.UInt64),
    "Int128": ([-1, -(2**127), 2**64, -(2**64) - 1, 2**127 - 1], pl.Int128),
    "UInt128": ([5, 2**128 - 1], pl.UInt128),
    "Boolean": ([True, False], pl.Boolean),
    "Float16": ([0.5, 3.0], pl.Float16),
    "Float32": ([0.25, -7.0, math.nan], pl.Float32),
    "Float64": ([0.1, -0.0, 1e30, 1e300, 2.0**127, -(2.0**127), -math.inf, math.nan, -math.nan], pl.Float64),
    "Decimal": ([Decimal("1.50"), Decimal("-0.05"), Decimal("100"), Decimal(0)], pl.Decimal(10, 2)),
    "whole Decimal": ([Decimal(100), Decimal(-(10**37))], pl.Decimal(38, 0)),
    "String": (["", "driver 7", "Tromsø", "x" * 300], pl.String),
    "Categorical": (["b", "a"], pl.Categorical),
    "Binary": ([b"\xff\x00", b""], pl.Binary),
    "Date": ([dt.date(2027, 1, 8), dt.date(1969, 12, 31)], pl.Date),
    "milliseconds": ([*TIMES, dt.datetime(9999, 1, 1)], pl.Datetime("ms")),
    "nanoseconds": (TIMES, pl.Datetime("ns")),
    "Duration": ([dt.timedelta(days=-3, seconds=1)], pl.Duration("us")),
    "Time": ([dt.time(12, 30, 1, 7)], pl.Time),
    "List": ([[], [1, 2], [2, 1], [None]], pl.List(pl.Int32)),
    "Array": ([[0.5, 2.0]], pl.Array(pl.Float32, 2)),
    "Struct": ([{"a": 1, "b": ["x"]}, {"a": None, "b": None}], pl.Struct({"a": pl.Int8, "b": pl.List(str)})),
}


def mix(x):
    x = (x + 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def leaf(kind, number):
    return mix(mix(mix(kind) + number % 2**64) + (number >> 64))


def chain(state, values):
    for value in values:
        state = mix(state + hash_of(value))
    return state


def hash_of(value):
    match value:
        case None:
            return 0x6A09E667F3BCC908
        case dict():
            return chain(0, value.values())
        case list():
            return sum(mix(hash_of(item) + mix(place)) for place, item in enumerate(value))
        case int():
            return leaf(1, value)
        case float() | Decimal() if -(2**127) <= value < 2**127 and value == int(value):
            return leaf(1, int(value))
        case float():
            return leaf(2, 0x7FF8 << 48 if math.isnan(value) else int.from_bytes(struct.pack(">d", value)))
        case Decimal():
            return leaf(3, xxh3(f"{value:f}".rstrip("0").encode()))
        case str() | bytes():
            return leaf(4, xxh3(value.encode() if isinstance(value, str) else value))
        case dt.datetime():
            return leaf(6, (value - EPOCH) // MICROSECOND * 1000)
        case dt.date():
            return leaf(5, (value - EPOCH.date()).days)
        case dt.timedelta():
            return leaf(7, value // MICROSECOND * 1000)
    return leaf(8, (dt.datetime.combine(EPOCH, value) - EPOCH) // MICROSECOND * 1000)


def expected(*key):
    return (mix(chain(xxh3(b"held out"), key)) >> 11) / 2**53


@pytest.mark.parametrize("kind", KEYS)
def test_a_keys_draw_is_the_specified_one(kind):
    values, dtype = KEYS[kind]
    keys = pl.DataFrame({"key": pl.Series([*values, None], dtype=dtype), "other": 7})
    found = draws(keys.select("key"), "held out").tolist()
    assert found == [expected(value) for value in [*values, None]] == json.loads(KEPT.read_text())[kind]
    assert draws(keys, "held out").tolist() == [expected(value, 7) for value in [*values, None]]


def test_a_split_keeps_its_fingerprint():
    part = dl.range(10).split([0.8, 0.2], by="id", name="held out")[1]
    assert fingerprint(part.plan, ()) == json.loads(KEPT.read_text())["fingerprint"]
