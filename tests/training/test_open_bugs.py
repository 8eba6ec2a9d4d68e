"""Wrong results and failures of the training loop that docs/known-issues.md lists."""

import zlib
from dataclasses import dataclass

import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values


@known("an epoch with no batch would report the saved one", raises=dl.ResumeError)
def test_other_workers_are_not_refused_for_the_last_loss():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                loss = float(batch["id"].sum()) + gang.rank / 2
            gang.report(loss=loss)
        return gang.step

    train(lambda gang: fit(gang, 1), "loss")
    assert train(lambda gang: fit(gang, 2), "loss", 1, resume=True, changed=["workers"]) == [18]


@dataclass(frozen=True)
class Huber:
    delta: int


def by_pattern(loss):
    match loss:
        case Huber(first):
            return first


UNNAMED_READS = {
    "a pattern": by_pattern,
    "a comparison": lambda loss: loss == Huber(1),
    "a format": lambda loss: zlib.crc32(f"{loss}".encode()),
}


@known("the loop's code does not name the value", raises=pytest.fail.Exception)
@pytest.mark.parametrize("way", UNNAMED_READS)
def test_an_edit_is_refused_however_the_loop_reads_it(way):
    read = UNNAMED_READS[way]

    def fit(gang, epochs, loss):
        total = 0
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(60):
                total += read(loss)
        return total

    train(lambda gang: fit(gang, 1, Huber(1)), way, 1)
    with pytest.raises(dl.ResumeError, match="delta was 1"):
        train(lambda gang: fit(gang, 2, Huber(5)), way, 1, resume=True)


@known("the loop's code does not read the variable")
def test_a_variable_that_only_a_query_names_is_restored():
    def fit(gang):
        total, last = 0, pl.select(step=0)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "query", 4)
                total += pl.sql("select step from last", eager=True).item()
                last = pl.select(step=gang.step)  # noqa: F841
        return total

    assert train(fit, "query", 1) == [sum(range(11))]
