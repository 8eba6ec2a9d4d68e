"""Tables in restarts, resumes, warm starts and scoring."""

import os
import sys
from functools import partial

import cloudpickle
import numpy as np
import polars as pl
import pytest

import drumline as dl

cloudpickle.register_pickle_by_value(sys.modules[__name__])
pytestmark = pytest.mark.usefixtures("connected")
ROWS, SOME = 120_000, np.arange(0, 1000, 37)  # A rank's share is large enough to be set aside in the store.
ADAM = dl.RowAdam(0.1)


def trips():
    return dl.range(180).with_columns(stop=pl.col("id") % 20 * 37)


def fit(gang, epochs=3, max_steps=None, dies_at=(), rows=ROWS, optimiser=ADAM, name="stops", seen=None):
    """Set-up, the code above and below the batch loop, and that below the epochs all use the table."""
    table = gang.table(name, rows, 8, ids="stop", optimiser=optimiser)
    gang.track(totals=(totals := {}))
    first = float(table.lookup(SOME).sum())
    for epoch in gang.epochs(epochs, max_steps):
        table.rate *= 0.5
        table.update(above := table.lookup(SOME))
        totals[epoch.index] = first, float(above.sum())
        assert not seen or totals[epoch.index] == seen[epoch.index]
        for batch in epoch.batches(10):
            table.update(table.lookup(batch) - batch["id"][:, None] / 100 + first)
            if (gang.generation, gang.step) in dies_at and not gang.rank:
                os._exit(1)
    totals["last"] = float(table.lookup(SOME).sum())
    table.update(np.ones((len(SOME), 8)), SOME)


def train(run, workers=3, resume=False, changed=(), init_from=None, **settings):
    options = {
        "resume": resume,
        "changed": [*changed, "fit.optimiser"],
        "init_from": init_from,
        "checkpoint_every": 2,
    }
    result = dl.train(partial(fit, **settings), trips(), workers=workers, name=run, **options)
    assert result.generations == 1 + len(settings.get("dies_at", ()))
    return dl.load_checkpoint(run).tables["stops"].to_numpy()


@pytest.fixture(scope="module")
def clean():
    return train("clean")


@pytest.mark.parametrize("init_from", [None, "clean"])
def test_restarts_keep_the_bits_and_code_that_runs_again_sees_what_it_saw(clean, init_from):
    expected = train(f"calm{init_from}", init_from=init_from)
    seen = dl.load_checkpoint(f"calm{init_from}").state["totals"]
    rough = train(f"rough{init_from}", init_from=init_from, dies_at=[(0, 11), (1, 17)], seen=seen)
    assert (rough == expected).all() and (expected == clean).all() == (init_from is None)


@pytest.mark.parametrize("limit", [{"epochs": 2}, {"max_steps": 9}])
def test_a_finished_run_goes_on_from_where_its_loop_ended(clean, limit):
    train(run := f"longer-{next(iter(limit))}", **limit)
    assert (train(run, resume=True) == clean).all()


def test_an_edit_to_a_table_is_refused_unless_it_can_be_named(clean):
    train("edited", epochs=2)
    for edit, message in [
        ({"rows": ROWS + 1}, "was .120000, 8, 'RowAdam'."),
        ({"optimiser": dl.RowSGD(0.1)}, "is now .*RowSGD"),
        ({"name": "other"}, "has no table 'other'"),
        ({"optimiser": dl.RowAdam(0.1, epsilon=1)}, r"'stops'\]"),
    ]:
        with pytest.raises(dl.ResumeError, match=message):
            train("edited", resume=True, **edit)
    edited = train("edited", resume=True, changed=["stops"], optimiser=dl.RowAdam(0.1, epsilon=1))
    assert 0 < (edited != clean).any(1).sum() <= len(SOME)


def test_steps_that_update_a_table_differently_after_a_restart_stop_the_run():
    def fit(gang):
        table = gang.table("stops", 1000, 1, ids="stop", optimiser=ADAM)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                table.update(table.lookup(batch) + os.getpid())
                if (gang.generation, gang.step) == (0, 11):
                    os._exit(1)

    with pytest.raises(dl.Error, match="the table 'stops'"):
        dl.train(fit, trips(), workers=1, checkpoint_every=4)


def count(gang, max_steps):
    table = gang.table(
        "stops", ROWS, 8, ids="stop", optimiser=dl.RowSGD(1), init=lambda ids: ids[:, None].repeat(8, 1)
    )
    for epoch in gang.epochs(2, max_steps):
        for batch in epoch.batches(10):
            table.update(-np.ones_like(table.lookup(batch)))


def test_another_number_of_workers_keeps_every_row():
    for workers, max_steps in (3, 4), (5, 7), (2, None):
        options = {"resume": True, "changed": ["workers"]} if max_steps != 4 else {}
        dl.train(partial(count, max_steps=max_steps), trips(), workers=workers, name="resized", **options)
    (expected := np.arange(ROWS))[np.arange(20) * 37] += 2 * 9
    assert (dl.load_checkpoint("resized").tables["stops"].to_numpy() == expected[:, None]).all()


def test_a_warm_start_lets_a_table_grow_only_with_its_vocabulary():
    def fit(gang, words, spare=0):
        table = gang.table("words", words.sizes["word"] + spare, 2, optimiser=dl.RowSGD(1), init=0)
        gang.track(words=words)
        for _ in gang.epochs(1):
            table.update(-np.ones((table.rows, 2)), np.arange(table.rows))

    few = dl.Vocabulary.fit(dl.range(4000).select(word="id"), "word")
    more = dl.Vocabulary.fit(dl.range(9000).select(word="id"), "word", extends=few)
    dl.train(partial(fit, words=few), workers=2, name="monday")
    dl.train(partial(fit, words=more), workers=3, name="tuesday", init_from="monday")
    assert dl.load_checkpoint("tuesday").tables["words"].to_numpy()[:, 0].tolist() == [5] * 4001 + [3] * 5000
    with pytest.raises(dl.ResumeError, match="may grow only with a tracked Vocabulary"):
        dl.train(partial(fit, words=few, spare=1), workers=2, init_from="monday")


def test_a_saved_table_scores_rows_by_lookup_and_by_join(clean):
    table = dl.load_checkpoint("clean").tables["stops"]
    looked_up = trips().map_batches(lambda rows: rows.with_columns(vector=table.lookup(rows["stop"])))
    for scored in looked_up, trips().join(table.to_dataset(), left_on="stop", right_on="id"):
        frame = scored.collect()
        assert len(frame) == 180 and (frame["vector"].to_numpy() == clean[frame["stop"]]).all()
    assert table.to_dataset().count() == ROWS


def test_export_and_salvage_write_the_tables(connected, clean, tmp_path):
    folders, run = [connected.disk(f"n{at}") for at in range(3)], dl.load_checkpoint("clean").run
    connected.cli("checkpoints", "export", "clean", tmp_path / "exported.npz")
    connected.cli("checkpoints", "salvage", *folders, "--run", run, "--to", tmp_path / "salvaged.npz")
    for name in "exported.npz", "salvaged.npz":
        with np.load(tmp_path / name) as file:
            assert (file["tables/stops"] == clean).all()


def test_a_table_whose_checkpoint_is_deleted_says_so(connected):
    train("brief", epochs=1)
    table = dl.load_checkpoint("brief").tables["stops"]
    connected.cli("checkpoints", "delete", "brief")
    with pytest.raises(dl.DataLostError, match="has since been deleted"):
        table.to_numpy()
