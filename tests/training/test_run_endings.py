"""What loading and resuming make of a run that finished, raised, or came from an earlier release."""

import datetime as dt
import os
from functools import partial

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import drumline as dl
from drumline.data import resuming
from drumline.data.io import files, folders
from drumline.data.logical.plan import Scan
from drumline.data.planner import query, record
from drumline.training.driver.inputs import Inputs
from drumline.training.old.runs import old_terms
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")


def diverge(gang):
    assert gang.step < 8, "diverged"


def train_until_it_raises(rows, name):
    with pytest.raises(dl.TaskError):
        dl.train(order_sensitive(1, at_step=diverge), rows, workers=1, name=name, checkpoint_every=2)


def test_a_name_passes_over_a_run_that_raised_only_for_one_that_finished():
    train_until_it_raises(dl.range(200), "nightly")
    raised = dl.load_checkpoint("nightly")
    assert raised.outcome == "raised"
    assert "diverged" in raised.error
    steps = dl.train(order_sensitive(1), dl.range(200), workers=1, name="nightly").steps
    train_until_it_raises(dl.range(200), "nightly")
    finished = dl.load_checkpoint("nightly")
    assert (finished.step, finished.outcome, finished.error) == (steps, "finished", None)
    assert dl.load_checkpoint(f"r{int(finished.run[1:]) + 1}").outcome == "raised"


def test_resuming_a_finished_run_with_no_more_epochs_changes_nothing():
    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(9):
            for batch in epoch.batches(10):
                total += batch["id"].sum()
            if total > 50:
                break
        total /= 2
        return total.item()

    first = dl.train(fit, dl.range(10), workers=1, name="early")
    run = dl.load_checkpoint("early").run
    for _ in range(2):
        assert dl.train(fit, dl.range(10), workers=1, name="early", resume=True) == first
        saved = dl.load_checkpoint("early")
        assert (saved.run, saved.outcome, saved.state["total"].item()) == (run, "finished", 45)


@pytest.fixture
def old_run(tmp_path, monkeypatch):
    """The file of a run that stopped in its first epoch, with the terms of the first releases."""
    path = tmp_path / "rows.csv"
    path.write_text("id\n" + "".join(f"{number}\n" for number in range(100, 400)))
    with monkeypatch.context() as patch:
        patch.setattr(Inputs, "terms", lambda inputs: old_terms(inputs.training_plan))
        train_until_it_raises(dl.read_csv(path), str(path))
    return path


def resume(path):
    return dl.train(
        order_sensitive(1), dl.read_csv(path), workers=1, name=str(path), resume=True, changed=["at_step"]
    )


def test_an_old_run_on_files_resumes(old_run):
    assert resume(old_run) == dl.train(order_sensitive(1), dl.read_csv(old_run), workers=1)


@pytest.mark.parametrize("now_reads_as", ["999", "1.5"], ids=["other values", "another type"])
def test_an_old_run_whose_file_now_reads_otherwise_is_refused(old_run, now_reads_as):
    before = old_run.stat()
    old_run.write_text(old_run.read_text().replace("101", now_reads_as))
    os.utime(old_run, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(dl.ResumeError, match="that release misread the files"):
        resume(old_run)


def test_the_refusal_names_a_parquet_file_that_was_misread(tmp_path, monkeypatch):
    path, times = tmp_path / "far.parquet", [dt.datetime(9999, 12, 31)] * 200
    as_spark_does = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(pa.table({"id": range(200), "until": times}), path, **as_spark_does)
    as_misread = dl.read_parquet(path, schema_overrides={"id": pl.Int32}).select("id")
    with monkeypatch.context() as patch:
        patch.setattr(Inputs, "terms", lambda inputs: old_terms(inputs.training_plan))
        train_until_it_raises(as_misread, "far")
    with pytest.raises(dl.ResumeError, match=r"far\.parquet: times outside .* 'until'"):
        dl.train(
            order_sensitive(1),
            dl.read_parquet(path).select("id"),
            workers=1,
            name="far",
            resume=True,
            changed=["at_step"],
        )


def test_an_old_run_resumes_though_a_column_that_it_does_not_use_has_another_type(tmp_path, monkeypatch):
    path = tmp_path / "rows.csv"
    path.write_text("id,stop,km\n" + "".join(f"{n},{n:04},{n if n < 150 else 'NA'}\n" for n in range(200)))
    rows = dl.read_csv(path)
    as_guessed_then = dl.Dataset(Scan((), rows.plan.source.retyped({"stop": pl.Int64()})))
    with monkeypatch.context() as patch:
        patch.setattr(resuming, "with_old_types", lambda source: source)
        patch.setattr(
            Inputs, "terms", lambda inputs: old_terms(as_guessed_then.filter(True).select("id").plan)
        )
        train_until_it_raises(rows.filter(True).select("id"), "padded")
    resumed = dl.train(
        order_sensitive(1),
        rows.filter(True).select("id"),
        workers=1,
        name="padded",
        resume=True,
        changed=["at_step"],
    )
    assert resumed == dl.train(order_sensitive(1), rows.select("id"), workers=1)


@pytest.fixture
def as_0_3(monkeypatch):
    """Begins a run with that release's record, and with whatever else is patched meanwhile."""

    def begin(rows, name):
        monkeypatch.setattr(query, "QueryRecord", partial(record.QueryRecord, 3))
        train_until_it_raises(rows(), name)
        monkeypatch.undo()

    return begin


def resumed(rows, name):
    return dl.train(order_sensitive(1), rows, workers=1, name=name, resume=True, changed=["at_step"])


def test_a_run_of_0_3_that_left_out_empty_rows_resumes_only_if_they_are_skipped(tmp_path, as_0_3):
    path = tmp_path / "sheet.csv"
    path.write_text("id,km\n" + "".join(f"{n},1\n" for n in range(200)) + ",\n")

    def rows(is_stated=True, **options):
        dataset = dl.read_csv(path, **options)
        dataset.plan.source.stated_options = options if is_stated else {}
        return dataset.select(pl.col("id").fill_null(-1))

    as_0_3(partial(rows, False, empty_rows="skip"), "sheet")
    with pytest.raises(dl.ResumeError, match=r"sheet\.csv.*201 rows instead of 200.*empty_rows='skip'"):
        resumed(rows(), "sheet")
    straight = dl.train(order_sensitive(1), rows(empty_rows="skip"), workers=1)
    assert resumed(rows(empty_rows="skip"), "sheet") == straight


def test_a_run_of_0_3_that_left_out_a_partition_is_refused(tmp_path, as_0_3, monkeypatch):
    pl.DataFrame({"id": range(400), "state": ["done", "up.partial"] * 200}).write_parquet(
        tmp_path, partition_by="state"
    )
    monkeypatch.setattr("drumline.data.io.leftovers.is_partition", lambda name: False)
    monkeypatch.setattr(folders, "is_doubtful_name", lambda name, is_folder: False)
    as_0_3(lambda: dl.read_parquet(tmp_path).select("id"), "states")
    with pytest.raises(dl.ResumeError, match=r"state=up\.partial was left out"):
        resumed(dl.read_parquet(tmp_path).select("id"), "states")


def test_a_run_of_0_3_resumes_though_an_unused_column_has_found_its_type(tmp_path, as_0_3, monkeypatch):
    for index, note in enumerate([None, "late", None]):
        pl.DataFrame({"id": range(100), "note": [note] * 100}).write_parquet(tmp_path / f"{index}.parquet")

    def rows():
        return dl.read_parquet(tmp_path, infer_schema_files=2).select("id")

    monkeypatch.setattr(files, "SEARCHED_FOOTERS", 0)
    as_0_3(rows, "notes")
    assert resumed(rows(), "notes") == dl.train(order_sensitive(1), rows(), workers=1)
