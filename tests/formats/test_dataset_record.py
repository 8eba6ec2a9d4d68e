"""A run keeps the blocks that its dataset's record has, or is refused if its release was too early."""

from functools import partial
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.optimizer import node_keys, optimize
from drumline.data.logical.plan import ByRow
from drumline.data.planner import query, record, sizes
from drumline.data.resuming import is_of_old_release
from tests.formats.recorded import DATASETS, joined, kept, record_of, scattered, widened
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


@pytest.mark.parametrize("name", DATASETS)
def test_a_record_of_the_last_release_gets_its_own_blocks(name):
    saved = kept(name).read_bytes()
    assert not is_of_old_release(saved)
    assert record.decode(record_of(DATASETS[name]().plan, saved)).outputs == record.decode(saved).outputs


def test_a_record_of_scattered_rows_gets_its_own_blocks():
    saved = kept("scattered", 8).read_bytes()
    assert record.decode(record_of(scattered().plan, saved)).outputs == record.decode(saved).outputs


def test_frames_are_sized_as_in_the_release_that_began_the_record():
    old, new = (kept("widened", version).read_bytes() for version in (8, 9))
    assert record.decode(old).outputs != record.decode(new).outputs
    for saved in old, new:
        assert record.decode(record_of(widened().plan, saved)).outputs == record.decode(saved).outputs


@pytest.mark.parametrize("name", ["1", "2", "3", "4", "5-fenced", "6-sorted"])
def test_an_earlier_record_opens_and_is_known_as_one(name):
    saved = Path(__file__).with_name(f"dataset-record-{name}.bin").read_bytes()
    assert record.decode(saved).outputs["last"] and is_of_old_release(saved)


@pytest.mark.parametrize("has_other_terms", [False, True])
def test_a_run_with_an_earlier_record_can_only_be_started_from(monkeypatch, has_other_terms):
    name, rows = f"old {has_other_terms}", dl.range(100)
    with monkeypatch.context() as patch:
        patch.setattr(query, "QueryRecord", partial(record.QueryRecord, 6))
        dl.train(order_sensitive(1), rows.limit(99) if has_other_terms else rows, workers=1, name=name)
    with pytest.raises(dl.ResumeError, match=r"before 0\.7\.0.*init_from"):
        dl.train(order_sensitive(2), rows, workers=1, name=name, resume=True)
    assert (
        dl.train(order_sensitive(1), rows, workers=1, init_from=name).steps == dl.load_checkpoint(name).step
    )


def test_a_stated_version_is_not_ignored(monkeypatch):
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "5")
    with pytest.raises(dl.PlanError, match="DRUMLINE_DATASET_VERSION is set"):
        dl.range(1).count()


def test_a_planner_that_would_choose_otherwise_follows_the_record(monkeypatch):
    saved = record_of(joined().plan)
    for name, value in {"BROADCAST_BYTES": 1, "PARTS": 2, "MAX_BUCKETS": 3, "MAX_TASKS": 2}.items():
        monkeypatch.setattr(sizes, name, value)
    assert record.decode(record_of(joined().plan)).outputs != record.decode(saved).outputs
    assert record.decode(record_of(joined().plan, saved)) == record.decode(saved)


def test_a_run_on_materialized_rows_resumes_under_a_planner_that_would_choose_otherwise(monkeypatch):
    def data():
        totals = dl.range(600_000).group_by(id=c("id") % 300_000).len().materialize()
        return totals.join(dl.range(300_000), on="id").select("id").materialize()

    def train(name, rows, epochs, resume=False):
        return dl.train(order_sensitive(epochs, 50_000), rows, workers=1, name=name, resume=resume).values

    before = data()
    straight = train("straight on materialized", before, 2)
    train("materialized", before, 1)
    for name, value in {"BROADCAST_BYTES": 1, "COARSE_PARTS": 1, "MAX_BUCKETS": 1}.items():
        monkeypatch.setattr(sizes, name, value)
    after = data()
    assert after.plan.version != before.plan.version
    assert train("materialized", after, 2, resume=True) == straight
    with pytest.raises(dl.ResumeError, match="data was"):
        train("materialized", after.filter(c("id") > 0).materialize(), 3, resume=True)


def test_stage_keys_do_not_depend_on_what_the_optimiser_adds():
    plan = joined().plan

    def keys(wanted):
        found = node_keys(optimize(plan, wanted))
        return len(found), [key for node, key in found.items() if not isinstance(node, ByRow)]

    (few, plain), (more, pruned) = keys(None), keys(frozenset(["total"]))
    assert more > few
    assert plain == pruned
    assert len(set(plain)) == len(plain)


def test_a_later_record_is_refused():
    with pytest.raises(dl.ResumeError, match=f"format {record.VERSION + 1}"):
        record.decode(record.encode_blob(record.VERSION + 1, []))
