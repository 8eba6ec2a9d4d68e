"""A set that a checkpoint restores behaves as the original would, then and after any later change."""

import os
import subprocess
import sys
from collections import OrderedDict, deque
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import drumline as dl
from drumline.node.environment import worker_environment
from drumline.training.checkpoints.packing import pack, unpack
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_carried_state import run
from tests.training.programs import REPOSITORY, crash_once_saved

MEMBERS = st.one_of(
    st.integers(-3, 40),
    st.integers(0, 20).map(lambda number: number * 64),
    st.text("ab", max_size=3),
    st.tuples(st.integers(-2, 0), st.floats(0, 1)),
    st.frozensets(st.integers(0, 64), max_size=3),
)
CHANGES = st.lists(
    st.one_of(
        st.tuples(st.sampled_from(["add", "discard"]), MEMBERS),
        st.tuples(
            st.sampled_from(["update", "difference_update", "symmetric_difference_update"]),
            st.lists(MEMBERS, max_size=30) | st.builds(range, st.integers(0, 200)),
        ),
        st.sampled_from([("pop",), ("pop",), ("pop",), ("clear",)]),
    ),
    max_size=20,
)


class Tags(set):
    pass


class Item:
    def __init__(self, number):
        self.number, self.total = number, 0


def behaviour(members, changes):
    seen = [repr(members), repr(set(members))]
    for name, *arguments in changes:
        if members or name != "pop":
            seen += [repr(getattr(members, name)(*arguments)), repr(members), sys.getsizeof(members)]
    return seen


@settings(deadline=None, derandomize=True, database=None, suppress_health_check=[HealthCheck.too_slow])
@given(st.sampled_from([set, Tags]), CHANGES, CHANGES)
def test_a_packed_set_behaves_as_the_original(kind, before, after):
    behaviour(members := kind(), before)
    frozen = frozenset(members)
    state = OrderedDict(deep=[SimpleNamespace(held=deque([members]))], alias=members, keys={frozen: 1})
    copy = unpack(pack(state, "it", blobs := {}), blobs)
    assert copy["alias"] is copy["deep"][0].held[0]
    assert repr(copy["keys"]) == repr(state["keys"])
    assert behaviour(copy["alias"], after) == behaviour(members, after)


@settings(deadline=None, derandomize=True, database=None, suppress_health_check=[HealthCheck.too_slow])
@given(CHANGES, CHANGES, CHANGES, st.booleans())
def test_a_carried_set_behaves_as_the_original(set_up, before, after, tracked_wins):
    def fit(tracker, steps):
        tracked, nested, untracked, made = set(), {"in": [set()]}, set(), None
        for each in tracked, nested["in"][0], untracked:
            behaviour(each, set_up)
        tracker.track({"tracked": tracked, "nested": nested})
        for _ in steps:
            made = SimpleNamespace(members=set())
            for each in tracked, nested["in"][0], untracked, made.members:
                behaviour(each, before)
            made.frozen = frozenset(untracked)
        sets = tracked, nested["in"][0], untracked, made.members
        return repr(made.frozen), [behaviour(each, after) for each in sets]

    straight = run(Tracker(), 1, snapshots := [], fit)
    assert run(Tracker(*snapshots[0], tracked_wins), 0, [], fit) == straight


def test_a_set_too_large_to_look_into_keeps_its_order():
    def fit(tracker, steps):
        members = set(range(0, 10**6, 32))
        for _ in steps:
            members.add(members.pop())
        return members.pop(), list(members)

    straight = run(Tracker(), 2, snapshots := [], fit)
    assert run(Tracker(*snapshots[0]), 1, [], fit) == straight


@pytest.mark.parametrize("kind", [set, frozenset])
def test_members_hashed_by_address_get_their_own_state_back(kind):
    kept_alive = []

    def fit(tracker, steps):
        kept_alive.append(named := SimpleNamespace(deep=[[Item(number) for number in range(30)]]))
        aliases, unnamed = kind(named.deep[0]), kind(map(Item, range(30)))
        for _ in steps:
            for item in *aliases, *unnamed:
                item.total += item.number
        assert all(item in aliases for item in named.deep[0]) and all(item in unnamed for item in unnamed)
        return [sorted((item.number, item.total) for item in each) for each in (aliases, unnamed)]

    straight = run(Tracker(), 2, snapshots := [], fit)
    assert run(Tracker(*snapshots[0]), 1, [], fit) == straight


def test_a_process_with_other_hashes_gets_a_sound_set():
    words = {f"word {number}" for number in range(100)}
    packed = pack(words, "it", blobs := {})
    program = f"""
from drumline.training.checkpoints.packing import Packed, unpack
words = unpack({packed!r}, { {name: bytes(blob) for name, blob in blobs.items()}!r})
assert len(words) == 100 and all(f"word {{number}}" in words for number in range(100))"""
    environment = os.environ | {"PYTHONHASHSEED": "12345"}
    subprocess.run([sys.executable, "-c", program], env=environment, cwd=REPOSITORY, check=True)


def test_the_functions_own_sets_do_not_depend_on_the_programs_hash_seed(shared_cluster):
    program = """
import drumline as dl
NAMES = {f"column {number}" for number in range(18)}
def fit(gang):
    return list(NAMES), list({"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o"})
print(dl.train(fit, workers=1).values)"""

    def output(seed):
        environment = os.environ | {"PYTHONHASHSEED": seed, "DRUMLINE_DIR": str(shared_cluster.dir)}
        return subprocess.check_output([sys.executable, "-c", program], env=environment)

    assert output("1") == output("2")


def test_a_nodes_own_hash_seed_does_not_reach_its_workers(monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    assert worker_environment(1)["PYTHONHASHSEED"] == "0"


def test_strings_hash_alike_on_all_ranks_and_in_all_generations(connected):
    def fit(gang):
        hashes = set()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "hashes", 4)
                hashes.update(gang.all_gather(hash("word")))
        return len(hashes)

    result = dl.train(fit, dl.range(100), workers=3, name="hashes", checkpoint_every=4)
    assert (result.values, result.generations) == ([1, 1, 1], 2)


def test_an_order_that_cannot_be_restored_is_caught_if_it_matters(connected):
    class Placed:
        """As if each generation's allocator had put the objects in another order."""

        def __init__(self, number):
            self.number = number

        def __hash__(self):
            return self.number * int(os.environ["STRIDE"]) % 8

    def fit(gang):
        gang.per_process("os.environ.STRIDE")
        os.environ["STRIDE"] = "3" if gang.generation else "1"
        weights, waiting = np.zeros(1), set()
        gang.track(weights=weights)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "placed", 4, at=7)
                waiting = waiting or set(map(Placed, range(8)))
                weights += waiting.pop().number

    with pytest.raises(dl.GangFailedError, match="ran again"):
        dl.train(fit, dl.range(100), workers=2, name="placed", checkpoint_every=4)
