"""What the loop reads without naming it is never an edited or a stale value that passes in silence."""

import sys
import weakref
import zlib
from argparse import Namespace
from dataclasses import dataclass
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.member.set_up.record import Node, Record, compare, record_of
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, **options):
    return dl.train(fit, dl.range(120), workers=1, name=name, checkpoint_every=4, **options).values[0]


@dataclass(frozen=True)
class Huber:
    delta: int


def by_pattern(loss):
    match loss:
        case Huber(first):
            return first


def by_deleting(loss):
    left = {Huber(1): 1, Huber(5): 2}
    del left[loss]
    return sum(left.values())


WHOLE_READS = {
    "a pattern": by_pattern,
    "a comparison": lambda loss: loss == Huber(1),
    "a search": lambda loss: loss in [Huber(1)],
    "a format": lambda loss: zlib.crc32(f"{loss}".encode()),
    "an operator": lambda loss: zlib.crc32(b"%a" % loss),
    "a key": lambda loss: {Huber(1): 1, Huber(5): 2}[loss],
    "a key with a default": lambda loss: {Huber(1): 1}.get(loss, 2),
    "a set": lambda loss: len({loss, Huber(1)}),
    "a list's method": lambda loss: [loss].count(Huber(1)),
    "a special method": lambda loss: zlib.crc32(loss.__repr__().encode()),
    "a dict of pairs": lambda loss: len(dict(zip([loss, Huber(1)], "ab", strict=True))),
    "a deleted key": by_deleting,
}


def resume_with(read, name):
    def fit(gang, epochs, loss):
        total = 0
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(60):
                total += read(loss)
        return total

    train(lambda gang: fit(gang, 1, Huber(1)), name)
    return train(lambda gang: fit(gang, 2, Huber(5)), name, resume=True)


@pytest.mark.parametrize("way", WHOLE_READS)
def test_an_edit_is_refused_however_the_loop_reads_its_holder(way):
    with pytest.raises(dl.ResumeError, match="delta was 1"):
        resume_with(WHOLE_READS[way], way)


@pytest.mark.parametrize(
    ("way", "hold", "read"),
    [
        ("key", lambda loss: {loss: 1}, lambda held: 1 if held.get(Huber(1)) else 2),
        ("member", lambda loss: {loss}, lambda held: held.isdisjoint([Huber(1)])),
        ("item", lambda loss: [loss], lambda held: held.count(Huber(1))),
    ],
)
def test_an_edit_is_refused_if_a_container_of_set_up_compares_it(way, hold, read):
    def fit(gang, epochs, delta):
        total, held = 0, hold(Huber(delta))
        for _ in gang.epochs(epochs):
            total += read(held)
        return total

    train(partial(fit, epochs=1, delta=1), way)
    with pytest.raises(dl.ResumeError, match="held"):
        train(partial(fit, epochs=2, delta=5), way, resume=True)


def test_an_edit_is_refused_if_a_loop_hands_on_its_holder():
    def fit(gang, epochs, delta):
        total, args = 0, Namespace(delta=delta)
        for _ in gang.epochs(epochs):
            for each in [args]:
                total += zlib.crc32(f"{each}".encode())
        return total

    train(partial(fit, epochs=1, delta=1), "handed on")
    with pytest.raises(dl.ResumeError, match="delta was 1"):
        train(partial(fit, epochs=2, delta=5), "handed on", resume=True)


def test_a_record_of_0_7_0_has_no_other_members_for_lacking_their_digest():
    now = record_of({"held": {Huber(1)}}, (), 0)
    assert any(node.inner for node in now.nodes)
    assert not compare(Record([Node(*node[:6]) for node in now.nodes]), now)[0]


def from_frame(name):
    return sys._getframe(1).f_locals[name]


def in_the_batch_loop(gang):
    total, last = 0, pl.select(step=0)
    for epoch in gang.epochs(1):
        for _ in epoch.batches(10):
            crash_once_saved(gang, "in_the_batch_loop", 4)
            total += pl.sql("select step from last", eager=True).item()
            last = pl.select(step=gang.step)  # noqa: F841
    return total


def below_the_batch_loop(gang):
    total, last = 0, 0
    for epoch in gang.epochs(2):
        for _ in epoch.batches(40):
            crash_once_saved(gang, "below_the_batch_loop", 4)
            total += from_frame("last")
        last = gang.step  # noqa: F841
    return total


def in_a_helper(gang):
    def run(batches):
        total, last = 0, 0
        while next(batches, None) is not None:
            crash_once_saved(gang, "in_a_helper", 4)
            total += from_frame("last")
            last = gang.step  # noqa: F841
        return total

    for epoch in gang.epochs(1):
        total = run(epoch.batches(10))
    return total


@pytest.mark.parametrize(
    ("fit", "total"), [(in_the_batch_loop, 55), (below_the_batch_loop, 9), (in_a_helper, 55)]
)
def test_a_variable_that_only_a_library_reads_is_restored(fit, total):
    assert train(fit, fit.__name__) == total


def test_a_query_reads_what_the_restart_has_made_again():
    def fit(gang):
        total, fixed, of_step = 0, pl.select(a=1), None
        for epoch in gang.epochs(2):
            of_epoch = pl.select(b=10 * epoch.index)  # noqa: F841
            for _ in epoch.batches(40):
                crash_once_saved(gang, "again", 4)
                total += pl.sql("select a + b from fixed cross join of_epoch", eager=True).item()
                of_step = pl.select(c=100)  # noqa: F841
                total += pl.sql("select c from of_step", eager=True).item()
        fixed = None  # noqa: F841
        return total, gang.generation

    assert train(fit, "again") == (636, 1)


@pytest.mark.xfail(sys.version_info >= (3, 14), reason="Python keeps what a restore overwrites", strict=True)
def test_such_a_variables_old_value_lives_until_it_is_assigned():
    def fit(gang):
        held, seen = np.zeros(1), []
        sys.watched = weakref.ref(held)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(15):
                crash_once_saved(gang, "lives", 4)
                if gang.step == 7:
                    held = None
                seen.append(sys.watched() is not None)
        return seen

    seen = train(fit, "lives")
    assert all(seen[:6]) and not seen[-1]


def keeping_the_best(gang, epochs, crashes=None):
    best, model = np.zeros(1), {"rate": np.zeros(1)}
    gang.track(best=best, model=model)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(40):
            if crashes:
                crash_once_saved(gang, crashes, 4)
            if gang.step == 2:
                best, model = np.ones(1), {"rate": np.ones(2)}


def assert_has_the_best(name):
    state = dl.load_checkpoint(name).state
    assert (state["best"].tolist(), state["model"]["rate"].tolist()) == ([1], [1, 1])


def test_a_restart_keeps_a_tracked_value_that_the_loop_only_assigns():
    train(lambda gang: keeping_the_best(gang, 3, "assigned"), "assigned")
    assert_has_the_best("assigned")


def test_a_resume_keeps_it_too():
    for epochs in 1, 2, 3:
        train(partial(keeping_the_best, epochs=epochs), "extended", resume=epochs > 1)
        assert_has_the_best("extended")
