"""A fork's pieces count if its digest is the member's, so that must show whatever a helper would be sent."""

import contextlib
from collections import OrderedDict, deque
from types import SimpleNamespace

import numpy as np
import pytest

from drumline.training.member.lockstep.fingerprint import Fingerprint
from drumline.training.member.map_reduce.memory import UnmirroredError
from tests.training.test_helpers import FOLLOWED, FORKED_ANEW, Net, answer


@pytest.mark.parametrize("steps", FOLLOWED + FORKED_ANEW)
def test_equal_digests_mean_equal_results(steps):
    answers = {}
    with contextlib.closing(steps()) as functions:
        fingerprint = Fingerprint(fn := next(functions), 2**23, ())
        with contextlib.suppress(*[UnmirroredError] * (steps in FORKED_ANEW)):
            for _ in range(6):
                assert (digest := fingerprint.digest(fn, b"")) == fingerprint.digest(fn, b"")
                assert answers.setdefault(digest, result := answer(fn)) == result
                fn = next(functions)


class Slotted:
    __slots__ = ("other", "value")

    def __init__(self):
        self.value = 1


CHANGES = """box.items.append(None)
box.items[0] = 2
box.named["b"] = box.named.pop("a")
box.ordered.move_to_end("a")
box.empty["a"] = 1
box.queue.rotate()
box.slotted.other = 1; del box.slotted.value
box.net.other = vars(box.net).pop("doubled")
box.net.__dict__ = vars(box.net) | {"doubled": 1}
box.net.scale = 3.0
box.net.flat[5] = -1
type(box.net).scale = 3.0
fn.__closure__[1].cell_contents = 2
del fn.__closure__[1].cell_contents
fn.attribute = 1
fn.__defaults__ = (2,)
box.net.__class__ = type("Other", (type(box.net),), {"scale": 2})
box.net.flat.shape = 2, 3
patch.setenv("RATE", "2")
patch.setattr(np, "pi", 3)
patch.chdir("/")
np.seterr(over="ignore")"""


@pytest.mark.parametrize("change", CHANGES.splitlines())
def test_a_change_shows_after_calls_without_any(change, monkeypatch):
    monkeypatch.setattr(Net, "scale", 1.0)
    # With PyTorch, which an earlier test may have loaded, no check is cut short.
    monkeypatch.setattr(f"{Fingerprint.__module__}.sys", SimpleNamespace(modules={}))
    box = SimpleNamespace(items=[1], named={"a": 1}, ordered=OrderedDict(a=1, b=2), empty=OrderedDict())
    box.queue, box.net, rate = deque([1, 2]), Net(), 1
    box.slotted = Slotted() if "slotted" in change else None
    fingerprint = Fingerprint(fn := lambda by=1: (box, rate, np.pi), 2**23, ())
    (before,) = {fingerprint.digest(fn, b"") for _ in range(3)}
    assert box.slotted or fingerprint._is_still()
    with np.errstate():
        exec(change, {"__name__": __name__, "box": box, "fn": fn, "np": np, "patch": monkeypatch})
        for _ in range(3):
            with contextlib.suppress(UnmirroredError):
                assert fingerprint.digest(fn, b"") != before


def test_only_scratch_space_is_left_out():
    whole = np.zeros(8)
    box = SimpleNamespace(read=whole[:5], sums=whole[5:], gaps=whole[:4:2], last=np.zeros(1))
    fingerprint = Fingerprint(fn := box, 2**23, {"fn.sums", "fn.gaps", "fn.last"})
    before = fingerprint.digest(fn, b"")
    box.sums[:], box.last = 1, np.ones(1)
    assert fingerprint.digest(fn, b"") == before
    whole[1] = 1
    assert fingerprint.digest(fn, b"") != before


@pytest.mark.parametrize("change", ["box.sums[0] = 2", "box.last[0] = 2", "box.rate = 2.0", "del box.rate"])
def test_scratch_space_that_the_loop_changes_shows_from_then_on(change):
    box = SimpleNamespace(sums=np.zeros(2), last=np.zeros(1), rate=0.0)
    fingerprint, digests = Fingerprint(box, 2**23, {"fn.sums", "fn.last", "fn.rate"}), []
    for step in range(4):
        fingerprint.take_up_scratch()
        digests.append(fingerprint.digest(box, b""))
        if step < 2:
            box.sums[:], box.last, box.rate = step, np.full(1, step), float(step)
        fingerprint.leave_scratch()
        if step == 1:
            exec(change, {"box": box})
    assert digests[0] == digests[1] != digests[2] == digests[3]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="No walk follows a class's special methods, for helpers or for forks",
)
def test_a_special_method_that_the_loop_assigns_shows(monkeypatch):
    monkeypatch.setattr(Net, "__len__", lambda _: 1, raising=False)
    fingerprint = Fingerprint(net := Net(), 2**23, ())
    before = fingerprint.digest(net, b"")
    monkeypatch.setattr(Net, "__len__", lambda _: 2)
    with contextlib.suppress(UnmirroredError):
        assert fingerprint.digest(net, b"") != before
