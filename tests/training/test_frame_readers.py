"""Code that only looks at a member's frames works as it does anywhere else."""

import inspect
import io
import sys
import traceback
from argparse import Namespace
from functools import partial

import pandas as pd
import polars as pl
import pytest
from rich.console import Console

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, workers=1, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values[0]


class Holder:
    def __init__(self, args):
        self.args = args

    def fail(self, show):
        try:
            return self.missing
        except AttributeError:
            return show()


def by_traceback(args):
    Holder(args).fail(traceback.format_exc)


def by_pytest(args):
    Holder(args).fail(lambda: pytest.ExceptionInfo.from_current().getrepr(showlocals=True, funcargs=True))


def by_rich(args):
    Holder(args).fail(partial(Console(file=io.StringIO()).print_exception, show_locals=True))


def with_plain_names(args):
    assert set(map(type, (lambda a: list(sys._getframe().f_locals))(1))) == {str}


def with_an_update(args):
    number = 1
    sys._getframe().f_locals.update({"number": 2})
    assert number == (2 if sys.version_info >= (3, 13) else 1)


@pytest.mark.parametrize("look", [by_traceback, by_pytest, by_rich, with_plain_names, with_an_update])
def test_a_look_at_a_frame_does_not_end_a_run_with_more_epochs(look):
    def fit(gang, epochs):
        args = Namespace(epochs=epochs)
        for _ in gang.epochs(args.epochs):
            look(args)
        return gang.generation

    for epochs in 1, 2:
        train(partial(fit, epochs=epochs), look.__name__, resume=epochs > 1, changed=["epochs"])


def test_a_look_at_its_caller_does_not_empty_a_functions_locals():
    def run(epoch):
        for _ in epoch.batches(120):
            mine = locals()
            assert "epoch" in inspect.currentframe().f_back.f_locals
            return "epoch" in mine

    def fit(gang):
        for epoch in gang.epochs(1):
            return run(epoch)

    assert train(fit, "locals")


def test_a_variable_that_cannot_be_saved_is_no_obstacle_for_being_looked_up():
    def fit(gang):
        import torch

        total, rows = 0, pd.DataFrame({"x": range(10)})
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "hook", 4)
                x = torch.ones(1, requires_grad=True)
                x.register_hook(torch.neg)
                total += len(rows.query("x < 1"))  # It looks for each column among the variables.
        return total, gang.generation

    pytest.importorskip("torch")
    assert train(fit, "hook") == (12, 1)


def counting_by_query(gang, epochs):
    seen = pl.select(n=0)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(10):
            rows = pl.DataFrame({"id": batch["id"]})  # noqa: F841
            seen = pl.sql("select n + count(*) as n from seen cross join rows group by n", eager=True)  # noqa: F841
    return pl.sql("select n from seen", eager=True).item()


def test_other_workers_do_not_get_one_ranks_variable_by_a_query():
    assert train(partial(counting_by_query, epochs=1), "own", workers=2) == 60
    resume = partial(train, partial(counting_by_query, epochs=2), "own", resume=True)
    with pytest.raises(dl.ResumeError, match=r"each rank may have had its own counting_by_query\.seen"):
        resume(changed=["workers", "rows"])
    assert resume(changed=["workers", "rows", "seen"]) == 180
