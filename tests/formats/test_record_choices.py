"""The optional choices of version 5's record. `dataset-record-5-fenced.bin` lacks most of them.

`dataset-record-5-choices.bin` is what `record_of(rows().plan)` gave when they were added.
`dataset-record-5-listings.bin` is the head of a submitted program's record, whose reader had one
included file for a side of its split, and a second file for its other use.
"""

from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.io import included
from drumline.data.io.listing import decode_pins
from drumline.data.logical.pinning import pin
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
KEPT = Path(__file__).with_name("dataset-record-5-choices.bin")


def rows():
    def firsts(rows):
        return rows.group_by("id").len().unique("len")

    base = dl.range(1000).with_columns(n=1)
    passed = base.map_batches(lambda frame: frame)
    parts = [
        base.random_split([0.5, 0.5], by=(c("id") * 1000).cast(pl.Datetime("ns")))[0],
        base.map_batches(lambda frame: frame.reverse()).random_split([0.5, 0.5])[0],
        firsts(passed),
        firsts(passed.join(base, on="id")),
    ]
    return dl.concat(part.select("id") for part in parts)


def test_a_record_with_the_further_choices_gets_its_own_blocks():
    saved = record.decode(KEPT.read_bytes())
    choices = {name.rpartition(".")[2]: value for name, value in saved.choices.items()}
    assert [choices[name] for name in ("keys by value", "no fixed order", "no fixed values")] == [
        True,
        False,
        False,
    ]
    assert choices["origin"]
    assert record.decode(record_of(rows().plan, KEPT.read_bytes())).outputs == saved.outputs


def beside_its_side(folder):
    rows = dl.read_csv(folder)
    return dl.concat([rows.random_split([0.5, 0.5])[0], rows]).plan


def test_a_record_gives_each_use_of_a_reader_its_included_files(tmp_path, monkeypatch):
    monkeypatch.setattr(included, "_program_folder", lambda: f"{tmp_path}/")
    for name in "abc":
        (tmp_path / f"{name}.csv").write_text(f"name\n{name}\n")
    saved = record.decode(KEPT.with_name("dataset-record-5-listings.bin").read_bytes())
    listings = [decode_pins(each) for each in pin(beside_its_side(tmp_path), saved.pins).pins.values()]
    a, b = ((str(path), path.stat().st_mtime_ns) for path in (tmp_path / "a.csv", tmp_path / "b.csv"))
    assert [[(file.path, file.modified_ns) for file in each] for each in listings] == [[a], [a, b]]
