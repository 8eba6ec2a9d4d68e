"""The steps of a compaction under `dl.once`. Never write the fixture again."""

from pathlib import Path

import msgspec
import polars as pl

import drumline as dl
from drumline.data.logical.fingerprint import settings_of
from drumline.data.logical.plan import walk
from drumline.data.reruns.compactions import with_steps
from drumline.data.reruns.write_history import WriteNote


def test_they_give_the_plan_that_the_program_had():
    note = msgspec.msgpack.decode(Path(__file__).with_name("compaction-1.bin").read_bytes(), type=WriteNote)
    rows = dl.from_polars(pl.DataFrame({"id": [1]}))
    wanted = rows.unique("id", keep="first").sort("id", descending=True).repartition(2).plan
    found = with_steps(rows.plan, note.compaction)
    assert [(type(each), settings_of(each)) for each in list(walk(found))[1:]] == [
        (type(each), settings_of(each)) for each in list(walk(wanted))[1:]
    ]
