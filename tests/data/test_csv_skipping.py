"""Skipping the lines that a filter rejects gives the rows and the errors of parsing them all."""

import random
import re

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.formats.csv import skipping as csv_skipping
from drumline.data.sources.source import ScanOptions, Tally
from tests.data.reading import write

c = pl.col
SCHEMA = {"id": pl.Int64, "small": pl.UInt8, "kind": pl.String, "x": pl.Float64, "note": pl.String}
KINDS = ["ping", "ping", "pong", "ping", "stop", "pin", "ping", "pings", "ping", "", "ping", "ping"]


@pytest.fixture(autouse=True)
def skipped(monkeypatch):
    """The bytes that each chunk lost."""
    lost, without_rejected = [], csv_skipping.LineSkipper.without_rejected

    def noting(skipper, data, layout):
        lost.append(len(data) - len(kept := without_rejected(skipper, data, layout)))
        return kept

    monkeypatch.setattr(csv_skipping, "LEAST_BYTES", 100)
    monkeypatch.setattr(csv_skipping, "SAMPLES", 1)  # So that no odd line is in the sample.
    monkeypatch.setattr(csv_skipping.LineSkipper, "without_rejected", noting)
    return lost


def logs(folder, odd_line=None, eol="\n"):
    lines = [f"{n - 50},{n % 90},{KINDS[n % len(KINDS)]},{n / 8},note {n}".encode() for n in range(400)]
    lines[201:201] = [] if odd_line is None else [odd_line]
    return write(folder / "logs.csv", eol.encode().join([",".join(SCHEMA).encode(), *lines, b""]))


def outcome(dataset, predicate, skips_lines):
    source, tally = dataset.plan.source, Tally()
    try:
        frames = list(
            source.read(
                source.splits(source.pin(), 2**20),
                None,
                predicate,
                tally,
                ScanOptions(skips_lines, parses_plain_lines=skips_lines),
            )
        )
    except dl.InputError as error:
        return pl.DataFrame(), str(error)
    return pl.concat(frames), tally.bad_records


def check(dataset, predicate):
    (rows, note), (expected, expected_note) = (outcome(dataset, predicate, skips) for skips in (True, False))
    assert_frame_equal(rows, expected)
    assert note == expected_note


@pytest.mark.parametrize("eol", ["\n", "\r\n"])
@pytest.mark.parametrize(
    "predicate",
    [
        c("kind") == "stop",
        c("kind") != "ping",
        c("kind").is_null(),
        c("kind").is_in(["pin", "pings"]) & (c("id") > 0),
        c("kind").str.starts_with("x"),
    ],
)
def test_rejected_lines_are_skipped(tmp_path, skipped, predicate, eol):
    check(dl.read_csv(logs(tmp_path, eol=eol), schema=SCHEMA), predicate)
    assert skipped[0] > 3000


@pytest.mark.parametrize(
    ("predicate", "options"),
    [
        (c("kind") == "ping", {}),
        ((c("kind") == "stop") | (c("id") % 2 == 0), {}),
        (c("kind").is_null(), {"null_values": "ping"}),
        (c("kind").is_null(), {"null_values": {"kind": "ping"}}),
    ],
)
def test_lines_that_may_pass_stay(tmp_path, predicate, options):
    check(dl.read_csv(logs(tmp_path), schema=SCHEMA, **options), predicate)


@pytest.mark.parametrize("options", [{"schema": SCHEMA}, {"schema": SCHEMA, "ignore_errors": True}, {}])
@pytest.mark.parametrize(
    "line",
    [
        b"1,2,ping,0.5",
        b"1,2,ping,0.5,a,b",
        b"one,2,ping,0.5,a",
        b"1.5,2,ping,0.5,a",
        b"007,2,ping,0.5,a",
        b"-,2,ping,0.5,a",
        b"9223372036854775808,2,ping,0.5,a",
        b"1,256,ping,0.5,a",
        b"1,-1,ping,0.5,a",
        b"1,2,ping,0.5.1,a",
        b"1,2,ping,9007199254740993,a",
        b"1,2,ping,0.5,caf\xe9",
        b'1,2,stop,0.5,"a\n1,2,ping,0.5,b\nc"',
        b"one,2,stop,0.5,a",
        b"id,small,kind,x,note",
        b"kind,id,small,x,note",
        b"",
    ],
)
def test_an_odd_line_has_the_same_outcome_although_it_is_rejected(tmp_path, line, options):
    dataset = dl.read_csv(logs(tmp_path), **options)
    logs(tmp_path, line)
    check(dataset, c("kind") == "stop")


@pytest.mark.parametrize("width", [1, 3, 20, 64, 65])
def test_the_native_loops_drop_exactly_the_plain_unwanted_lines(width):
    """Lines of any length and with odd fields anywhere, against the same rules as regular expressions."""
    draw = random.Random(width)
    whole = "(0|[1-9][0-9]*)"
    kinds = {
        pl.String: (r'[^",\x00-\x1f\x7f-\xff]*', ["", "a-0.", "some longer words"]),
        pl.UInt8: (f"((?=.{{1,2}}$){whole})?", ["", "0", "99"]),
        pl.Int32: (f"(-?(?=.{{1,9}}$){whole})?", ["", "-5", "123456789", "-123456789"]),
        pl.Float64: (rf"(-?(?=(\.?[0-9]){{1,15}}$){whole}(\.[0-9]+)?)?", ["-0.25", "7", "1234567.12345678"]),
    }
    types, tested = draw.choices(list(kinds), k=width), draw.randrange(width)
    types[tested] = pl.String

    def field(column):
        if draw.random() < 0.5 / width:
            return "".join(
                draw.choices(["0", "1", "-", ".", "e", '"', ",", "é", "12345678"], k=draw.randrange(5))
            )
        return draw.choice(["ping", "ping", "pin"] if column == tested else kinds[types[column]][1])

    def is_dropped(line):
        fields = line.rstrip("\r\n").split(",")
        is_plain = all(
            re.fullmatch(kinds[dtype][0], text) for dtype, text in zip(types, fields, strict=False)
        )
        return len(fields) == width and is_plain and fields[tested] == "ping"

    lines = [",".join(map(field, range(width))) + draw.choice(["\n", "\r\n"]) for _ in range(3000)]
    rules = bytes(csv_skipping.RULES[dtype] for dtype in types)
    kept = csv_skipping.skip_lines("".join(lines).encode(), b",", b'"', rules, tested, b"ping\n")
    assert kept.decode() == lines[0] + "".join(line for line in lines[1:] if not is_dropped(line))
