"""Version 5 plans some nodes apart, and feeds functions otherwise. A run of 0.4.0 keeps its blocks.

`dataset-record-N-fenced.bin` is what `record_of(rows().plan)` gave in the first release with version N.
"""

from functools import partial
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import query, record
from tests.formats.test_dataset_record import record_of
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def rows():
    base = dl.range(300_000).with_columns(key=c("id") % 5000, x=c("id") * 2, y=c("id") % 7)
    distinct, both = base.unique("id"), c("x", "y")
    keyed = base.repartition(by="key")
    parts = [
        distinct.unique("key").join(distinct.sample(10, seed=0), on="id", how="anti"),
        *(base.random_split([0.1, 0.9], seed=seed)[0] for seed in (1, 2)),
        base.map_batches(lambda frame: frame).filter(c("x") - c("y") > 9).random_split([0.1, 0.9])[0],
        base.random_split([0.1, 0.9], by=c("key").cast(pl.Float64))[0],
        dl.range(1_500_000, blocks=1).map_batches(lambda frame: frame.head(1)),
        dl.range(5000).join(keyed, left_on="id", right_on="key").map_batches(lambda frame: frame.head(1)),
        base.group_by("key").agg((both * 2).sum(), (both + c("^id$")).max().name.suffix("2")).select(id="x"),
        base.with_columns(c("id").rolling_sum(3)).drop_nulls(),
    ]
    return dl.concat(part.select("id") for part in parts)


@pytest.mark.parametrize("version", [4, 5])
def test_a_record_gets_its_own_blocks(version):
    saved = Path(__file__).with_name(f"dataset-record-{version}-fenced.bin").read_bytes()
    assert record.decode(saved).version == version
    assert record.decode(record_of(rows().plan, saved)).outputs == record.decode(saved).outputs


@pytest.mark.parametrize("version", [4, 5])
def test_the_other_side_of_an_old_runs_split_follows_that_run(monkeypatch, version):
    def sides():
        return dl.range(1000).unique().unique("id").random_split([0.8, 0.2])

    saved = record.encode_blob(version, [], record.QueryRecord(version, pins=[b""]))
    train, held_out = sides()
    record_of(train.plan, saved)
    found = held_out.collect()
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", str(version))
    assert found.equals(sides()[1].collect())
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "3")
    with pytest.raises(dl.ResumeError, match="could overlap"):
        record_of(sides()[0].plan, saved)


def test_a_side_is_not_drawn_from_rows_that_another_version_materialized(monkeypatch):
    rows = dl.range(1000).unique().materialize()
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "5")
    with pytest.raises(dl.ResumeError, match="could overlap"):
        rows.random_split([0.8, 0.2])[1].count()


def test_an_old_run_on_a_sum_that_wrapped_round_is_refused(monkeypatch):
    def train(size, epochs):
        sizes = dl.range(200).select(user=c("id") // 2, id=(0 * c("id") + size).cast(pl.Int32))
        rows = sizes.group_by("user").agg(c("id").sum()).cast(pl.Int64)
        dl.train(order_sensitive(epochs, 50), rows, workers=1, name=f"sum of {size}", resume=epochs > 1)

    with monkeypatch.context() as patch:
        patch.setattr(query, "QueryRecord", partial(record.QueryRecord, 3))
        for size in (1000, 1_500_000_000):
            train(size, 1)
    train(1000, 2)
    with pytest.raises(dl.ResumeError, match="let a sum wrap round"):
        train(1_500_000_000, 2)


@pytest.mark.parametrize("kind", ["places", "materialized", "floats"])
def test_the_check_of_an_old_runs_sums_leaves_its_split_alone(monkeypatch, kind):
    def train(name, epochs, resume=False):
        rows = dl.range(400).materialize() if kind == "materialized" else dl.range(400)
        rows = rows.group_by(user=c("id") // 2).agg(c("id").sum())
        side, held_out = rows.random_split([0.8, 0.2], by=c("id") / 2 if kind == "floats" else None)
        result = dl.train(order_sensitive(epochs, 50), side, workers=1, name=f"{name} {kind}", resume=resume)
        return result.values, sorted(held_out.collect()["id"])

    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "3")
    straight = train("straight", 2)
    train("resumed", 1)
    if kind == "places":
        monkeypatch.delenv("DRUMLINE_DATASET_VERSION")
    assert train("resumed", 2, resume=True) == straight


def test_the_other_side_of_an_old_runs_split_by_nanoseconds_is_not_drawn_the_new_way():
    train, held_out = dl.range(1000).random_split([0.8, 0.2], by=(c("id") * 1000).cast(pl.Datetime("ns")))
    record_of(train.plan, record.encode_blob(4, [], record.QueryRecord(4, pins=[b""])))
    with pytest.raises(dl.PlanError, match="DRUMLINE_DATASET_VERSION to 5"):
        held_out.count()
