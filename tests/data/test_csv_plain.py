"""Plain CSV is parsed to the very values that Polars gives, and any other is left to Polars."""

import random
from types import SimpleNamespace

import polars as pl
import pytest

from drumline.data.formats.csv import plain as csv_plain

TYPES = [dtype() for dtype in csv_plain.RULES if dtype != pl.Float32]
ODD = [
    "007",
    "+1",
    "-",
    "1.",
    ".5",
    "1e3",
    " 1",
    "1 ",
    "nan",
    '"1"',
    "é",
    "1,2",
    "\r",
    "\0",
    "9" * 20,
    "-1",
    ":",
]
LAYOUT = SimpleNamespace(
    syntax=SimpleNamespace(separator=b",", quote=b'"', eol=b"\n", comment=None, is_spaced=False),
    notation=SimpleNamespace(is_plain=True),
)


def field(draw, dtype):
    if dtype == pl.String or draw.random() < 0.1:
        return "".join(draw.choices("a0 -.'#\\", k=draw.randrange(30) * (dtype == pl.String)))
    most = csv_plain.RULES[dtype.base_type()] % 64
    text = str(draw.randrange(10 ** draw.randint(0, most)))
    if dtype == pl.Float64 and (decimals := draw.randint(0, most - len(text))):
        text += "." + "".join(draw.choices("0123456789", k=decimals))
    return draw.choice(["", "-"]) * (not dtype.is_unsigned_integer()) + text


@pytest.mark.parametrize("has_odd_field", [False, True])
def test_the_values_are_those_of_polars(has_odd_field):
    draw = random.Random(has_odd_field)
    for _ in range(400):
        types = {f"c{at}": dtype for at, dtype in enumerate(draw.choices(TYPES, k=draw.randint(2, 9)))}
        rows = [[field(draw, dtype) for dtype in types.values()] for _ in range(draw.choice([1, 8, 9, 150]))]
        if has_odd_field:
            draw.choice(rows)[draw.randrange(len(types))] = draw.choice(ODD)
        data = "".join(",".join(row) + draw.choice(["\n", "\r\n"]) for row in rows).encode()
        columns = draw.sample(list(types), draw.randint(1, len(types)))
        if (frame := csv_plain.parse(data, LAYOUT, types, columns)) is None:
            assert has_odd_field
            continue
        expected = pl.read_csv(data, has_header=False, schema=types)[columns]
        assert frame.schema == expected.schema and repr(frame.rows()) == repr(expected.rows())


@pytest.mark.parametrize("data", [b"1,a\n\n", b"1\n", b"1,a,b\n", b"1,a", b"1,a\r\r\n", b""])
def test_a_line_of_another_shape_is_left_to_polars(data):
    assert csv_plain.parse(data, LAYOUT, {"n": pl.Int64(), "text": pl.String()}, ["n"]) is None
