"""A query reads variables from its caller's frame. It gets the right value, or the run is refused."""

import contextlib
import os
import pickle
import sys
import time
from argparse import Namespace
from functools import partial

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved, naming_edits

pytestmark = pytest.mark.usefixtures("connected")

CUT = 1
ROWS = pd.DataFrame({"x": range(10)})


def train(fit, name, **options):
    return dl.train(fit, dl.range(120), workers=1, name=name, checkpoint_every=4, **options).values[0]


def by_polars(gang, epochs, cut):
    total, lookup = 0, pl.select(x=cut)  # noqa: F841
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            with contextlib.suppress(Exception):
                total += pl.sql("select x from lookup", eager=True).item()
    return total


def by_duckdb(gang, epochs, cut):
    total, lookup = 0, pl.select(x=cut)  # noqa: F841
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += duckdb.sql("select x from lookup").fetchall()[0][0]
    return total


def by_pandas(gang, epochs, cut):
    total = 0
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += len(ROWS.query("x < @cut"))
    return total


def by_an_attribute(gang, epochs, cut):
    total, args = 0, Namespace(cut=cut, step=0)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += len(ROWS.query("x < @args.cut")) + args.step
    return total


def in_a_helper(gang, epochs, cut):
    def count(given):
        return len(ROWS.query("x < @given.cut"))

    total, args = 0, Namespace(cut=cut)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += count(args)
    return total


def in_a_new_holder(gang, epochs, cut):
    total, args = 0, Namespace(cut=cut)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            held = Namespace()
            held.args = args
            total += len(ROWS.query("x < @held.args.cut"))
    return total


def set_cut(cut):
    global CUT
    CUT = cut


def by_a_global(gang, epochs, cut):
    total, _ = 0, set_cut(cut)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += len(ROWS.query("x < @CUT"))
    return total


def by_a_recorded_global(gang, epochs, cut):
    global CUT
    total, CUT = 0, cut
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += len(ROWS.query("x < @CUT"))
    return total


def by_a_function(gang, epochs, cut):
    total, limit = 0, lambda: cut  # noqa: F841
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(60):
            total += len(ROWS.query("x < @limit()"))
    return total


QUERIES = [by_polars, by_duckdb, by_pandas, by_an_attribute, in_a_helper, in_a_new_holder]
QUERIES += [by_a_global, by_a_recorded_global, by_a_function]


@pytest.mark.parametrize("fit", QUERIES)
def test_more_epochs_need_no_name_and_an_edit_does(fit):
    def resume(epochs, cut, **options):
        return train(partial(fit, epochs=epochs, cut=cut), fit.__name__, resume=epochs > 1, **options)

    assert [resume(1, 1), resume(2, 1)] == [2, 4]
    assert naming_edits(partial(resume, 3, 5)) == 14
    assert resume(4, 5) == 24


def test_a_resume_can_keep_the_first_value():
    train(partial(by_polars, epochs=1, cut=1), "kept")
    assert train(partial(by_polars, epochs=2, cut=5), "kept", resume=True, changed=["not lookup", "cut"]) == 4


def test_an_edit_that_the_loop_has_overruled_is_refused():
    def fit(gang, epochs, first):
        total, last = 0, pl.select(x=first)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(60):
                total += pl.sql("select x from last", eager=True).item()
                last = pl.select(x=10)  # noqa: F841
        return total

    train(partial(fit, epochs=1, first=1), "overruled")
    resume = partial(train, partial(fit, epochs=2, first=5), "overruled", resume=True)
    assert naming_edits(resume) == 31


def with_a_value_by_chance(gang, rows):
    seen, lookup = set(), pl.select(x=pl.repeat(time.time(), rows))  # noqa: F841
    for epoch in gang.epochs(1):
        for _ in epoch.batches(10):
            crash_once_saved(gang, f"chance {rows}", 4)
            seen.add(pl.sql("select max(x) from lookup", eager=True).item())
    return len(seen), gang.generation


def test_a_restart_gives_a_query_the_first_value():
    assert train(partial(with_a_value_by_chance, rows=1), "chance 1") == (1, 1)


def test_a_large_value_that_differs_is_refused():
    with pytest.raises(dl.ResumeError, match="lookup is not as it was"):
        train(partial(with_a_value_by_chance, rows=10**5), "chance 100000")


def test_so_is_one_that_the_record_of_set_up_holds():
    def fit(gang):
        total, drawn = 0, np.frombuffer(os.urandom(2**17), np.uint8)  # noqa: F841
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "random", 4)
                total += len(ROWS.query("x < @drawn.sum()"))

    with pytest.raises(dl.Error, match="drawn is not as it was"):
        train(fit, "random")


def test_a_restart_allows_equal_tables_of_any_kind(tmp_path):
    pl.select(c=4).write_parquet(path := tmp_path / "c.parquet")

    def fit(gang):
        total, a, b = 0, pd.DataFrame({"a": [1]}), pl.select(b=2).to_arrow()  # noqa: F841
        c, d = pl.scan_parquet(path), pl.LazyFrame({"d": [8]}).filter(pl.col("d") > 0)  # noqa: F841
        query = "select a + b + c + d from a cross join b cross join c cross join d"
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "kinds", 4)
                total += pl.sql(query, eager=True).item()
        return total, gang.generation

    assert train(fit, "kinds") == (180, 1)


def test_a_value_that_is_each_starts_own_is_not():
    def fit(gang):
        seen, lookup = set(), pl.select(x=os.getpid())  # noqa: F841
        gang.per_process("lookup")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "own", 4)
                seen = {pl.sql("select x from lookup", eager=True).item() == os.getpid()}
        return seen

    assert train(fit, "own") == {True}


def test_a_query_sees_what_the_loop_changed_under_another_name():
    def fit(gang):
        total = 0
        table = lookup = pl.select(x=0)  # noqa: F841
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "alias", 4)
                table[0, "x"] = gang.step
                if gang.step > 5:
                    total += pl.sql("select x from lookup", eager=True).item()
        return total

    assert train(fit, "alias") == sum(range(6, 12))


def beside_a_namesake(gang, name, read_from):
    def loop():
        total = 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4)
                if gang.step >= read_from:
                    total += pl.sql("select step from last", eager=True).item()
                last = pl.select(step=gang.step)  # noqa: F841
        return total

    last = pl.select(step=1000)  # noqa: F841
    return loop()


def test_a_query_finds_the_loops_variable_and_not_its_namesake():
    assert train(partial(beside_a_namesake, name="near", read_from=1), "near") == 55


def test_so_does_one_that_first_runs_after_a_restart():
    assert train(partial(beside_a_namesake, name="far", read_from=4), "far") == 52


def test_a_column_may_have_the_name_of_a_variable_in_doubt():
    def fit(gang):
        total = 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "column", 4)
                total += len(ROWS.query("x < 2"))
                x = (each for each in range(3))  # It cannot be saved.
                total += next(x)
        return total, gang.generation

    assert train(fit, "column") == (24, 1)


def test_a_frames_variables_are_still_an_ordinary_dict():
    def fit(gang):
        for _ in gang.epochs(1):
            gang, _ = 1, 2
            return pickle.loads(pickle.dumps(sys._getframe().f_locals))

    assert train(fit, "dict") == {"gang": 1, "_": 2}
