"""Open bugs of plans that an earlier release made."""

import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


@pytest.mark.xfail(strict=True, raises=dl.ResumeError, reason="its job does not say which release began it")
def test_a_job_of_0_3_0_goes_on_with_its_random_split(monkeypatch):
    monkeypatch.setattr(record, "job_release", lambda: 4)  # As for any job from before 0.5.0.
    train, held_out = dl.range(1000).random_split([0.8, 0.2])
    held_out.count()
    record_of(train.plan, record.encode_blob(3, [], record.QueryRecord(3, pins=[b""])))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Polars added them in a random order")
def test_an_old_plans_sums_of_floats_can_be_made_again(monkeypatch):
    monkeypatch.setenv("DRUMLINE_DATASET_VERSION", "5")
    rows = dl.range(8000, 1).select(key=c("id") % 50, x=c("id").sin())
    sums = (rows.group_by("key").agg(c("x").sum()).collect().sort("key")["x"] for _ in range(300))
    first = next(sums)
    assert all(each.equals(first) for each in sums)
