"""With several slots, forks of a member compute its pieces. They must never use stale state."""

import calendar
import enum
import logging
import mmap
import os
import random
import select
import signal
from collections import namedtuple
from functools import cached_property, lru_cache, partial
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.system import linux
from drumline.training.collectives import _atomics
from drumline.training.collectives.waiting import Waiting
from drumline.training.driver import generation
from drumline.training.member.map_reduce import helpers
from drumline.training.member.map_reduce.reach import UNKNOWN, Reach
from tests.support.waiting import wait_for
from tests.training.programs import crash_once_saved

Pair = namedtuple("Pair", "a b")
RATE = 1.0
ALONE = Waiting(0, [SimpleNamespace(host="")])


class Net:
    scale = 1.0

    def __init__(self, first=0.0):
        self.flat = np.arange(6.0) + first
        self.views, self.doubled = [self.flat[:3], self.flat[::-2]], None

    def __call__(self):
        if self.doubled is None:
            self.doubled = 2 * self.flat
        return [*self.views, self.doubled, self.scale, RATE]


def in_place():
    net = Net()
    while True:
        net.flat += 1
        net.doubled = None
        yield net


def rebound():
    weights, step = np.ones((2, 3)), 0
    while True:
        weights, step = (weights + 1).T, step + 1
        yield lambda by=step: (weights * by, weights.strides, weights[:0])  # noqa: B023


def there_and_back():
    box = SimpleNamespace(value=(first := np.ones(2)), more={}, pair=Pair(0, 0))
    while True:
        yield partial(vars, box)
        box.value, box.more["key"], box.new = np.zeros(2), 1, Pair(1, np.empty(0))
        yield partial(vars, box)
        box.value = first
        del box.more["key"], box.new


def globals_and_classes():
    global RATE
    net = Net()
    while True:
        RATE, Net.scale = RATE + 1, Net.scale * 2
        yield net.__call__


def new_scratch_with_views():
    def fill(net):
        net.views[0][:] = 7
        return net.flat, net.flat.ctypes.data % 64

    while True:
        yield partial(fill, Net(random.random()))


def cleared_caches():
    weights = np.zeros(2)
    bounded, endless = (lru_cache(size)(lambda by: weights * by) for size in (4, None))
    while True:
        weights += 1
        bounded.cache_clear(), endless.cache_clear()
        yield lambda: (bounded(2), endless(3))


def members_of_a_set_and_keys():
    nets, keyed = {one := Net()}, {(other := Net()): 1}
    while True:
        one.flat += 1
        other.flat += 2
        yield lambda: [net.flat for net in (*nets, *keyed)]


def tensors():
    torch = pytest.importorskip("torch")
    net = torch.nn.Linear(2, 2)
    for step in range(99):
        net.weight.data.add_(1)
        net.bias.data = net.bias.data + 1 if step % 3 else net.bias.data
        net.bias.requires_grad_(step % 2 == 0).grad = torch.full((4,), step / 2)[::2] if step % 2 else None
        net.train(step % 2 == 0).extra = torch.nn.Parameter(torch.rand(2))
        yield lambda: (list(net.parameters()), net.bias.grad, net.training)


def a_changing_set():
    seen = set()
    while True:
        seen.add(len(seen))
        yield lambda: seen


def a_librarys_object():
    data = bytearray(1)
    while True:
        data[0] += 1
        yield lambda: data


def a_moving_window():
    whole = np.arange(20.0)
    for start in range(99):
        yield partial(np.copy, whole[start : start + 4])


def a_librarys_setting():
    for mode in ["ignore", "raise"] * 9:
        with np.errstate(over=mode):
            yield np.geterr


def rising(fn):
    global RATE
    while True:
        RATE += 1
        yield fn


def rated(x=1):
    return x * RATE


class Mode(enum.Enum):
    ONE = 1

    def rate(self):
        return RATE


class Lazy:
    rate = cached_property(lambda _: RATE)


def an_enums_method():
    return rising(lambda mode=Mode.ONE: mode.rate())


def a_cached_property():
    return rising(lambda: Lazy().rate)


def a_cached_result_changed_in_place():
    options = lru_cache(4)(lambda: {"rate": 0})
    while True:
        options()["rate"] += 1
        yield options


def the_environment():
    with pytest.MonkeyPatch.context() as patch:
        for step in range(99):
            patch.setenv("PHASE", str(step))
            yield lambda: os.getenv("PHASE")


def a_patched_library():
    with pytest.MonkeyPatch.context() as patch:
        for each in [np.sin, np.cos] * 9:
            patch.setattr(np.emath, "sqrt", each)
            yield lambda: np.emath.sqrt(2)


def flushed_tiny_numbers():
    torch = pytest.importorskip("torch")
    try:
        for step in range(99):
            torch.set_flush_denormal(step % 2 == 1)
            yield lambda: (torch.tensor(1e-30) * 1e-10).item()
    finally:
        torch.set_flush_denormal(False)


def a_librarys_global():
    yield lambda: calendar.firstweekday() + 1


def an_import_inside():
    def fn():
        import gc

        return gc.isenabled()

    yield fn


def a_global_by_its_name():
    yield lambda: globals()["RATE"]


def a_function_behind_native_code():
    yield partial(np.frompyfunc(rated, 1, 1), 1)


def private_memory():
    yield partial(bytes, mmap.mmap(-1, 1, mmap.MAP_PRIVATE))


def an_open_file():
    with open(__file__, "rb") as file:
        yield file.peek


def a_hook_on_all_modules():
    nn = pytest.importorskip("torch").nn
    with nn.modules.module.register_module_forward_hook(lambda _, __, result: rated(result)):
        yield partial(nn.Identity(), 1)


def a_hook_on_saved_tensors():
    with pytest.importorskip("torch").autograd.graph.saved_tensors_hooks(rated, rated):
        yield rated


def a_patched_layer():
    nn = pytest.importorskip("torch").nn
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(nn.Identity, "forward", lambda _, x: rated(x))
        yield partial(nn.Identity(), 1)


def the_rest_of_a_views_array():
    yield lambda head=np.zeros(10)[:2]: head.base[7]  # noqa: B008


def the_rest_of_a_tensors_storage():
    head = pytest.importorskip("torch").zeros(10)[:2]
    yield lambda: head.as_strided((10,), (1,))


def a_loggers_level():
    parent, logger = logging.getLogger("helped"), logging.getLogger("helped.child")
    for step in range(99):
        parent.setLevel(1 + step)
        yield lambda: logger.getEffectiveLevel()


def a_handlers_level():
    handler = logging.NullHandler()
    for step in range(99):
        handler.setLevel(step)
        yield lambda: handler.level


UNSEEN = [a_librarys_global, an_import_inside, a_global_by_its_name, a_function_behind_native_code]
UNSEEN += [private_memory, an_open_file, a_hook_on_all_modules, a_hook_on_saved_tensors, a_patched_layer]
UNSEEN += [the_rest_of_a_views_array, the_rest_of_a_tensors_storage]
FOLLOWED = [in_place, rebound, there_and_back, globals_and_classes, new_scratch_with_views, cleared_caches]
FOLLOWED += [members_of_a_set_and_keys, tensors, an_enums_method, a_cached_property]
FOLLOWED += [a_cached_result_changed_in_place]
FORKED_ANEW = [a_changing_set, a_librarys_object, a_moving_window, a_librarys_setting]
FORKED_ANEW += [the_environment, a_patched_library, flushed_tiny_numbers, a_loggers_level, a_handlers_level]


def await_answers(team):
    for pid, answers, _ in team._processes:
        (ready := select.poll()).register(answers, select.POLLIN)
        while not ready.poll(100) and linux.stat_of(pid).state != "T":
            pass


def answer(fn):
    return repr(fn()).encode().ljust(2000)


def work(fn, order):
    return answer(fn), 1


@pytest.mark.parametrize("steps", FOLLOWED + FORKED_ANEW)
def test_a_helper_sees_what_the_member_would(steps, monkeypatch):
    monkeypatch.setattr(helpers, "FREE_STARTS", 99)
    team, functions = helpers.Helpers(1, work, ALONE), steps()
    try:
        for _, fn in zip(range(6), functions, strict=False):
            assert team.begin(fn, b"", 2**23), team.obstacle
            await_answers(team)
            assert team.all_answer(answer(fn)), team.obstacle
        assert team._starts == (1 if steps in FOLLOWED else 6), team.obstacle
    finally:
        team.end()
        functions.close()


@pytest.mark.parametrize("steps", UNSEEN)
def test_state_that_cannot_be_followed_gets_no_helpers(steps):
    team, functions = helpers.Helpers(1, work, ALONE), steps()
    try:
        assert not team.begin(next(functions), b"", 2**23)
    finally:
        team.end()
        functions.close()


def test_a_library_that_comes_into_reach_later_ends_the_helpers():
    team, box = helpers.Helpers(1, work, ALONE), [int]
    try:
        assert team.begin(fn := lambda: box[0](), b"", 2**23)
        await_answers(team)
        assert team.all_answer(answer(fn))
        box[0] = signal.getsignal
        assert not team.begin(fn, b"", 2**23) and "signal" in team.obstacle
    finally:
        team.end()


def test_so_does_a_view_whose_array_the_function_can_reach():
    team, box = helpers.Helpers(1, work, ALONE), [np.zeros(2)]
    try:
        assert team.begin(fn := lambda: box[0].base, b"", 2**23)
        await_answers(team)
        assert team.all_answer(answer(fn))
        box[0] = np.arange(10)[:2]
        assert not team.begin(fn, b"", 2**23) and "a view" in team.obstacle
    finally:
        team.end()


@pytest.mark.parametrize("steps", UNSEEN + FOLLOWED + FORKED_ANEW)
def test_no_other_member_has_the_digest_of_a_function_that_would_give_another_result(steps, request):
    if steps is a_cached_result_changed_in_place:
        request.applymarker(pytest.mark.xfail(reason="only the sampled checks compare a cache's results"))
    functions, reach, results = steps(), Reach(()), {}
    try:
        for _, fn in zip(range(4), functions, strict=False):
            digest = reach.digest(fn, 0)
            assert digest == UNKNOWN or results.setdefault(digest, answer(fn)) == answer(fn)
            assert digest == UNKNOWN or steps not in UNSEEN
    finally:
        functions.close()


@pytest.mark.xfail(reason="only the sampled checks compare what a system call shows")
def test_nor_of_one_that_asks_the_system(tmp_path):
    with open(tmp_path / "file", "w") as file:
        fn, reach = partial(os.get_inheritable, file.fileno()), Reach(())
        first = reach.digest(fn, 0)
        os.set_inheritable(file.fileno(), True)
        assert first == UNKNOWN or first != reach.digest(fn, 0)


def test_a_helper_that_sleeps_through_calls_is_not_awaited_and_then_has_the_newest_state():
    team, functions = helpers.Helpers(1, work, ALONE), rebound()
    try:
        assert team.begin(fn := next(functions), b"", 2**23)
        await_answers(team)
        assert team.all_answer(answer(fn))
        os.kill(pid := team._processes[0].pid, signal.SIGSTOP)
        wait_for(lambda: linux.stat_of(pid).state == "T")
        assert team.begin(next(functions), b"", 2**23) and team.all_answer(b"none")
        assert team.begin(fn := next(functions), b"", 2**23)
        os.kill(pid, signal.SIGCONT)
        await_answers(team)
        assert team.all_answer(answer(fn)) and team._starts == 1
    finally:
        team.end()


def test_a_helper_that_dies_between_calls_is_replaced():
    team = helpers.Helpers(1, work, ALONE)
    try:
        assert team.begin(int, b"", 2**23)
        await_answers(team)
        assert team.all_answer(answer(int))
        os.kill(team._processes[0].pid, signal.SIGKILL)
        for is_alive in False, True:
            assert team.begin(int, b"", 2**23)
            await_answers(team)
            team.all_answer(answer(int), 0)
            assert team.all_answer(answer(int)) == is_alive
    finally:
        team.end()


@pytest.mark.parametrize("late_answer", [b"right", b"wrong"])
def test_a_helper_is_awaited_for_its_pieces_and_one_with_none_only_afterwards(late_answer):
    words = mmap.mmap(-1, 16)  # How many have begun, and whether the first may end.

    def work(fn, order):
        if _atomics.add(words, 0, 1) > 1:
            return b"right", 3
        _atomics.wait_until(words, 8, 1, 0)
        return late_answer, 0

    team = helpers.Helpers(2, work, ALONE)
    try:
        assert team.begin(int, b"", 2**23)
        wait_for(lambda: _atomics.add(words, 0, 0) == 2)
        assert team.all_answer(b"right", 3) and len(team._owing) == 1
        _atomics.store(words, 8, 1, True)
        assert team.all_answer(b"right") == (late_answer == b"right") and not team._owing
    finally:
        team.end()


def test_members_and_helpers_that_fill_a_machine_sleep_on_a_core_each(monkeypatch):
    bound = []
    monkeypatch.setattr("drumline.training.collectives.waiting.usable_cores", lambda: 8)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    monkeypatch.setattr(os, "sched_setaffinity", lambda _, cores: bound.extend(cores))
    for process in range(8):
        waiting = Waiting(process // 4, [SimpleNamespace(host="")] * 2)
        waiting.expect_slow_network(0)
        waiting.expect_helpers(4)
        waiting.bind_to_own_core(process % 4)
    assert bound == list(range(8))


def test_scratch_in_shared_memory_and_too_much_state_get_no_helpers(tmp_path):
    for array in np.memmap(tmp_path / "shared", mode="w+", shape=8), np.zeros(2**21):
        assert not helpers.Helpers(1, work, ALONE).begin(partial(len, array), b"", 2**23)


def rows():
    return dl.range(3000).with_columns(x=(pl.col("id") % 97 / 97).cast(pl.Float32))


def let_helpers_go_first(gang):
    """Returns a function that says how often they were started."""
    pieces, member = gang._parts.pieces, os.getpid()
    compute, pieces.lockstep.is_due = pieces._loop.compute, lambda *_: False  # Forks would take their place.

    def late(*arguments):
        for team in pieces._helping._helpers.values():
            await_answers(team) if os.getpid() == member else wait_for(partial(any, team._answers[0]))
        return compute(*arguments)

    pieces._loop.compute = late
    return lambda: [(each._starts, each.obstacle) for each in pieces._helping._helpers.values()]


def numpy_fit(gang, trouble, name=None):
    starts, rng = let_helpers_go_first(gang), np.random.default_rng(0)
    wide, weights = rng.random((3000, 40), np.float32), np.ones(40, np.float32)
    gang.track(weights=weights)
    os.environ["MEMBER"] = str(os.getpid())
    number = signal.SIGKILL if trouble == "killed" else signal.SIGSTOP
    shift = (lambda: calendar.firstweekday() + 1) if trouble == "a library's state" else int

    def fn(piece):
        piece["x"] *= 2
        if (
            trouble in ("killed", "stopped")
            and gang.step == 3
            and os.getpid() != int(os.environ["MEMBER"])
            and len(piece["x"]) > 8
        ):
            os.kill(os.getpid(), number)
        assert trouble != "needs many rows" or len(piece["x"]) > 8
        hidden = np.sin(np.outer(piece["x"], wide @ weights)) @ wide
        hidden[8:] += shift()
        return hidden.sum(0) * (np.random.random() + gang.step + epoch.index + gang.rate)

    for epoch in gang.epochs(1):
        for batch in epoch.batches(100):
            if name:
                crash_once_saved(gang, name, 5, at=7)
            gang.rate = 1 / (1 + gang.step)
            calendar.setfirstweekday(gang.step % 7)
            weights += np.cos(gang.map_reduce(fn, batch, 25))
    return weights.tobytes(), starts()


@pytest.mark.parametrize("has_relays", [False, True])
@pytest.mark.parametrize("trouble", ["none", "killed", "stopped", "a library's state", "needs many rows"])
def test_the_bits_are_those_of_one_slot(connected, trouble, has_relays, monkeypatch):
    monkeypatch.setattr(generation, "spans_machines", lambda _: has_relays)
    fit = partial(numpy_fit, trouble=trouble)
    one, two = (dl.train(fit, rows(), workers=2, slots_per_worker=slots).values[0] for slots in (1, 2))
    assert one[0] == two[0]
    assert trouble != "none" or two[1] == [(1, "")]


def test_the_bits_stay_through_relays_and_a_restart(connected, monkeypatch):
    clean = dl.train(partial(numpy_fit, trouble=""), rows(), workers=3).values[0][0]
    monkeypatch.setattr(generation, "spans_machines", lambda _: True)
    fit = partial(numpy_fit, trouble="", name="helped")
    result = dl.train(fit, rows(), workers=3, slots_per_worker=2, name="helped", checkpoint_every=5)
    assert (result.generations, result.values[0][0]) == (2, clean)


def test_a_helper_offers_the_sum_while_its_member_is_away(connected, monkeypatch):
    def fit(gang):
        starts, loop, offered = let_helpers_go_first(gang), gang._parts.pieces._loop, []
        late = loop.compute
        loop.compute = lambda work: (late(work), offered.append(gang._group.exchange.has_offered()))[0]
        batch = {"x": np.arange(100)}
        return gang.map_reduce(lambda piece: piece["x"].sum(keepdims=True), batch, 10)[0], offered, starts()

    monkeypatch.setattr(generation, "spans_machines", lambda _: True)
    assert dl.train(fit, workers=1, slots_per_worker=2).values == [(4950, [True], [(1, "")])]


@pytest.mark.parametrize("moment", ["claim", "offer", "_offered_calls", "has offered"])
def test_a_helper_may_die_at_any_moment_of_the_offer(connected, monkeypatch, moment):
    def fit(gang):
        def dying(*given):
            if os.getpid() == member:
                return real(*given)
            if moment == "has offered":
                real(*given)
            os._exit(1)

        let_helpers_go_first(gang)
        board, name = gang._group.exchange._board, moment.replace("has offered", "offer")
        member, real, batch = os.getpid(), getattr(board, name), {"x": np.arange(100)}
        setattr(board, name, dying)
        return [gang.map_reduce(lambda piece: piece["x"].sum(keepdims=True), batch, 10)[0] for _ in range(3)]

    monkeypatch.setattr(generation, "spans_machines", lambda _: True)
    assert dl.train(fit, workers=1, slots_per_worker=2, max_restarts=0).values == [[4950] * 3]


def test_the_function_never_meets_new_rows_with_the_last_calls_state(connected):
    def fit(gang):
        let_helpers_go_first(gang)
        settings, found = {"scale": 1}, []
        weight_of = lru_cache(8)(lambda kind: kind * settings["scale"])

        def fn(piece):
            return np.array([piece["counts"].sum() * weight_of(int(piece["kind"][0]))])

        for kind in [1] * 9 + [2]:
            settings["scale"] = kind
            batch = {"kind": np.full(100, kind), "counts": np.arange(100) // 50}
            found += gang.map_reduce(fn, batch, 25).tolist()
        return found

    assert dl.train(fit, workers=1, slots_per_worker=2).values == [[50] * 9 + [200]]


def test_an_exception_in_a_helpers_piece_is_raised_by_the_member(connected):
    def fit(gang):
        let_helpers_go_first(gang)
        gang.map_reduce(lambda piece: np.array([1 // int(99 not in piece["x"])]), {"x": np.arange(100)}, 10)

    with pytest.raises(Exception, match="by zero"):
        dl.train(fit, workers=1, slots_per_worker=2, max_restarts=0)


def test_pytorch_has_the_bits_of_one_slot(connected):
    torch = pytest.importorskip("torch")
    from drumline.torch import shared_backward

    def fit(gang):
        starts, nn = let_helpers_go_first(gang), torch.nn
        net = nn.Sequential(nn.Linear(1, 2048), nn.Tanh(), nn.Dropout(), nn.Linear(2048, 8))
        optimiser = torch.optim.SGD(net.parameters(), 0.001, momentum=0.9)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(200):
                shared_backward(
                    gang, net, lambda r: net(torch.from_numpy(r["x"])[:, None]).square().mean(), batch, 50
                )
                optimiser.step()
        return [each.tolist() for each in net.parameters()], starts(), torch.get_num_threads()

    one, two = (dl.train(fit, rows(), workers=1, slots_per_worker=slots).values[0] for slots in (1, 2))
    assert two == (one[0], [(1, "")], 2)
