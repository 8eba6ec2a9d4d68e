"""Groups of threads on real sockets."""

import os
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import drumline as dl
from drumline.rpc import handshake
from drumline.rpc.auth import WrongKeyError, dial
from drumline.rpc.frames import FencedError
from drumline.training.collectives import pairs
from drumline.training.collectives.group import CollectiveGroup, Listener, Peer, PeerLostError
from drumline.training.collectives.relay import exchange, layout, team_end
from drumline.training.collectives.relay.layout import MOST_HUBS, first_layout, route_for
from drumline.training.collectives.relay.reports import CallsUnmatched
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.waiting import BRIEF_SPIN_S, LONG_SPIN_S
from tests.training.collectives.gangs import RelayedGang, added_in_order, run, vector


@pytest.mark.parametrize("size", [1, 2, 3, 4, 7, 11, 16])
@pytest.mark.parametrize("is_far", [False, True], ids=["plain", "encrypted"])
def test_all_reduce_gives_every_rank_the_same_right_bits(size, is_far, monkeypatch):
    monkeypatch.setattr(handshake, "_needs_tls", lambda *_: is_far)
    cases = [
        (0, "f4", "sum"),
        (1, "i8", "max"),
        (10_499, "f4", "mean"),
        (70_001, "f8", "min"),
        (700_001, "f4", "sum"),
    ]

    def member(group):
        inputs = [vector(group.rank, count, dtype) for count, dtype, _ in cases]
        results = [group.all_reduce(mine, op) for mine, (_, _, op) in zip(inputs, cases, strict=True)]
        assert all(np.array_equal(mine, vector(group.rank, len(mine), mine.dtype)) for mine in inputs)
        return results

    for (count, dtype, op), *results in zip(cases, *run(size, member), strict=True):
        expected = getattr(np, op)([vector(rank, count, dtype).astype("f8") for rank in range(size)], axis=0)
        assert {(result.dtype, result.tobytes()) for result in results} == {
            (np.dtype(dtype), results[0].tobytes())
        }
        np.testing.assert_allclose(results[0], expected, atol=0.01)


@pytest.mark.parametrize("size", [6, 8])
def test_bits_do_not_depend_on_the_schedule_or_the_placement(size, monkeypatch):
    seen = set()
    for threshold in (1, 10_000, 10**9):
        monkeypatch.setattr(pairs, "HALVE_ABOVE_BYTES", threshold)
        for per_node in (1, 2, 3, size):
            nodes = [rank // per_node for rank in range(size)]
            seen |= set(run(size, lambda g: g.all_reduce(vector(g.rank, 9_999, "f4")).tobytes(), nodes=nodes))
    assert len(seen) == 1


@pytest.mark.parametrize("route", ["direct", "all to all", "one hub", "three hubs", "long"])
@pytest.mark.parametrize("nodes", ["aaaaa", "aaaabbbbcccc", "aaabbbbbbcd", "abcabcabcaab", "abbbbbbb"])
@pytest.mark.parametrize("is_far", [False, True], ids=["plain", "encrypted"])
def test_every_route_adds_in_the_same_order_on_any_placement(route, nodes, is_far, monkeypatch):
    monkeypatch.setattr(handshake, "_needs_tls", lambda sock, _: is_far and sock.family != socket.AF_UNIX)
    monkeypatch.setattr(layout, "MOST_BYTES_ALL_TO_ALL", 2**30 if route == "all to all" else -(2**30))
    monkeypatch.setattr(layout, "MOST_HUBS", {"one hub": 1, "three hubs": 3}.get(route, 24))
    monkeypatch.setattr(layout, "LONG_BYTES", 2**12 if route == "long" else 2**30)
    monkeypatch.setattr(team_end, "route_for", route_for.__wrapped__)
    monkeypatch.setattr(exchange, "SEGMENT_BYTES", 2**20)
    counts = [0, 1, 2, 10_499, 40_001, 1, 300_001, 7]

    def member(group):
        inputs = [vector(group.rank, count, "f4") for count in counts]
        return [
            (group.all_reduce(mine).tobytes(), group.all_reduce(mine, out=mine).tobytes()) for mine in inputs
        ]

    sums = [added_in_order([vector(rank, count, "f4") for rank in range(len(nodes))]) for count in counts]
    outcomes = run(len(nodes), member, nodes, spans_hosts=route != "direct")
    assert outcomes == [[(s.tobytes(),) * 2 for s in sums]] * len(nodes)


@pytest.mark.parametrize("nodes", ["abcdefgh", "aaabbbbbbcdeefghhi", "abcdefghiabcdefghi"])
def test_districts_change_no_bit_and_lose_no_flag(nodes):
    counts = [0, 1, 10_499, 40_001, 300_001, 7]

    def member(group):
        group.flags = 1 << group.rank % 8
        return [group.all_reduce(vector(group.rank, n, "f4")).tobytes() for n in counts], group.agreed_flags

    sums = [added_in_order([vector(rank, n, "f4") for rank in range(len(nodes))]).tobytes() for n in counts]
    with RelayedGang(nodes, has_districts=True) as gang:
        assert gang.run(member) == [(sums, 255)] * len(nodes)


@pytest.mark.parametrize("nodes", ["aabbaaaacc", "aaaabbbbccccddddeeee", "aaaaaaaabbbb"])
def test_circles_of_one_node_keep_their_sums_apart(nodes):
    counts = [0, 3, 10_499, 700_001, 5] * 3
    sums = [
        added_in_order([vector(rank, n, "f4") for rank in range(len(nodes))]).tobytes() for n in counts[:5]
    ]

    def member(group):
        return [group.all_reduce(vector(group.rank, n, "f4")).tobytes() for n in counts] == sums * 3

    assert run(len(nodes), member, nodes) == [True] * len(nodes)


def test_a_whole_district_that_makes_another_call_is_named():
    with RelayedGang(range(8), has_districts=True) as gang:
        members = gang.start(lambda group: group.all_reduce(np.zeros(300_000 if group.rank > 5 else 1)))
        assert "rank 6 " in gang.await_report(CallsUnmatched).message or "rank 7 " in str(gang.reports)
        assert not any(each.done() for each in members)


def test_a_node_sends_one_vector_and_shares_memory_with_no_other():
    def sent(relay):
        socks = [wire.link.sock for wire in relay._wires._wires.values() if wire.link]
        infos = [sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 208) for sock in socks]
        return sum(int.from_bytes(info[200:], "little") for info in infos)  # `tcpi_bytes_sent`

    def member(group):
        group.all_reduce(np.ones(10_000, "f4"))
        (slot := group.exchange._board.slots[0])[-1 - group.rank] = 1
        group.barrier()
        return [rank for rank in range(64) if slot[-1 - rank]]

    with RelayedGang([rank // 4 for rank in range(64)]) as gang:
        assert gang.run(member)[-4:] == [[60, 61, 62, 63]] * 4
        assert sent(gang.relays[15]) // 40_000 == 1


def test_asynchronous_calls_return_at_once_and_finish_in_order():
    all_started = threading.Barrier(3)

    def member(group):
        if group.rank:
            all_started.wait()  # Rank 0 can pass only if its calls did not block.
        mine, order, calls = np.zeros(200_000), [], []
        for index in range(4):
            mine[:] = index + group.rank
            calls.append(group.all_reduce_async(mine, "mean", None, lambda result: order.append(result[0])))
        if not group.rank:
            all_started.wait()
        return group.all_reduce(1).item(), list(order), [set(call.result(0)) for call in calls]

    assert run(3, member, nodes="aab") == [(3, [1, 2, 3, 4], [{1}, {2}, {3}, {4}])] * 3


def test_no_call_runs_after_an_asynchronous_one_has_failed():
    def member(group):
        results = []
        for count in 1 + group.rank, 5:
            group.all_reduce_async(np.zeros(count), "sum", None, results.append)
        with pytest.raises(dl.Error) as failure:
            group.barrier()
        return results, type(failure.value)

    outcomes = run(2, member)
    assert ([], dl.GangFailedError) in outcomes and not any(results for results, _ in outcomes)


def test_out_may_be_the_input_or_a_strided_view():
    def member(group):
        mine, wide = np.full((3, 2), group.rank + 1.0), np.zeros((3, 4))
        assert group.all_reduce(mine.T, out=wide[:, ::2].T).shape == (2, 3)
        assert group.all_reduce(mine, out=mine) is mine
        return mine.tolist(), wide[:, ::2].tolist(), float(group.all_reduce(2.0))

    assert run(3, member) == [([[6, 6]] * 3, [[6, 6]] * 3, 6)] * 3


@pytest.mark.parametrize("size", [1, 5, 8])
def test_objects_and_flags_reach_every_rank(size):
    def member(group):
        shared = [group.broadcast(bytes([group.rank]) * 3_000_000, root)[-1] for root in range(size)]
        group.flags = 1 << group.rank
        group.barrier()
        return shared, group.agreed_flags, group.all_gather({"rank": group.rank})

    assert run(size, member) == [(list(range(size)), 2**size - 1, [{"rank": r} for r in range(size)])] * size


@pytest.mark.parametrize("size", [2, 3, 6, 7, 8, 13])
@pytest.mark.parametrize("per_node", [1, 16], ids=["pairs", "shared memory"])
def test_large_objects_of_uneven_sizes_are_gathered(size, per_node):
    offers = [os.urandom(70_001 * (rank % 3) + rank) for rank in range(size)]
    nodes = [rank // per_node for rank in range(size)]
    assert run(size, lambda group: group.all_gather(offers[group.rank]) == offers, nodes) == [True] * size


@pytest.mark.parametrize("odd_rank", range(5))
@pytest.mark.parametrize(
    ("odd_call", "words"),
    [
        (lambda g: g.mark("return"), "returned"),
        (lambda g: g.all_reduce(np.zeros((3, 2))), "shape (3, 2)"),
        (lambda g: g.all_reduce(np.zeros(3_000_000)), "shape (3000000,)"),
        (lambda g: g.all_reduce(np.zeros((2, 3), "f4")), "float32"),
    ],
)
@pytest.mark.parametrize("nodes", ["abcde", "aaaaa", "aabbcc"])
def test_an_unmatched_call_names_the_rank(odd_rank, odd_call, words, nodes):
    def member(group):
        return odd_call(group) if group.rank == odd_rank else group.all_reduce(np.zeros((2, 3)))

    outcomes = run(len(nodes), member, nodes)
    assert all(isinstance(outcome, dl.Error) for outcome in outcomes)
    named = [str(outcome) for outcome in outcomes if isinstance(outcome, dl.GangFailedError)]
    assert named and all(f"rank {odd_rank} " in text and words in text for text in named)


def test_a_frame_or_a_connection_of_another_generation_is_refused():
    def member(group):
        group.generation -= group.rank
        return group.all_reduce(np.ones(4))

    outcomes = run(2, member)
    assert any(isinstance(outcome, FencedError) for outcome in outcomes)
    assert all(isinstance(outcome, dl.Error) for outcome in outcomes)

    def join(listener, rank):
        return CollectiveGroup(listener, rank, peers, 3)

    # The zombie has the token, and even the generation's number, as a member of another run may.
    ours, late, zombie = (Listener(key, "127.0.0.1", None, b"token") for key in (b"now", b"now", b"earlier"))
    peers = [Peer(ours.address, "n0", "host"), Peer(late.address, "n1", "host")]
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(join, ours, 0)
        with pytest.raises(WrongKeyError):
            dial(ours.address, b"another token")
        with pytest.raises(PeerLostError):
            join(zombie, 1).barrier()
        assert not waiting.done()
        assert join(late, 1).size == waiting.result().size


@pytest.mark.parametrize("nodes", ["ab", "aa"])
def test_a_wait_ends_on_a_lost_peer(nodes):
    error = run(2, lambda group: group.rank and group.barrier(), nodes)[1]
    assert isinstance(error, PeerLostError) and (error.peer, error.silent) == (0, False)


def test_a_slow_peer_is_waited_for_even_with_full_socket_buffers():
    def member(group):
        time.sleep(4 * group.rank)
        return len(group.broadcast(bytes(50_000_000)))

    assert run(2, member) == [50_000_000] * 2


@pytest.mark.parametrize(("size", "per_node"), [(8, 1), (11, 1), (16, 2), (23, 3), (32, 4)])
def test_hubs_give_the_bits_of_pairwise_exchanges(size, per_node):
    def member(group):
        results = []
        for count in 0, 1, 3_000, 10_499, 32_768, 32_769, 300_000:
            group.flags = 1 << group.rank % 8 if count % 2 else 0
            mine = vector(group.rank, count, "f4")
            results += group.all_reduce(mine, "max").tobytes(), group.all_reduce(mine, out=mine).tobytes()
            results.append(group.agreed_flags)
            group.agreed_flags = 0
        group.flags = group.rank == size - 1
        group.barrier()
        return isinstance(group.exchange, exchange.RelayExchange), (
            *results,
            group.agreed_flags,
            *group.all_gather(group.rank),
        )

    nodes = [rank // per_node for rank in range(size)]
    [(with_hubs, slow)] = set(run(size, member, nodes=nodes, spans_hosts=True))
    assert with_hubs
    assert set(run(size, member)) == {(False, slow)}


@pytest.mark.parametrize(("size", "per_node"), [(8, 1), (23, 3)])
def test_hubs_share_small_objects_and_large_ones(size, per_node):
    def offers(length):
        return [bytes([rank]) * (length if rank == 5 else rank) for rank in range(size)]

    def member(group):
        for length in 0, 1_000, 50_000, 3_000_000:
            group.flags = 2 * (group.rank == 7)
            assert group.all_gather(offers(length)[group.rank]) == offers(length)
            assert group.take_flag(2) and not group.agreed_flags
            assert group.broadcast(offers(length)[group.rank], root=5) == offers(length)[5]
        return group.all_gather(group.rank), group.broadcast(group.rank, root=size - 1)

    outcomes = run(size, member, nodes=[rank // per_node for rank in range(size)], spans_hosts=True)
    assert outcomes == [(list(range(size)), size - 1)] * size


@pytest.mark.parametrize(("cores", "light_s"), [(1, BRIEF_SPIN_S), (2, LONG_SPIN_S)])
def test_members_poll_for_long_only_if_cores_are_spare(cores, light_s, monkeypatch):
    def member(group):
        polls = []
        for size in 40_000, 600_000, 40_000:
            group.expect_batches(size)
            polls.append(group.spin_s)
        return polls

    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(cores))
    assert run(8, member, spans_hosts=True) == [[light_s, BRIEF_SPIN_S, light_s]] * 8


@pytest.mark.parametrize(("cores", "is_bound"), [(1, False), (2, True), (3, True), (4, False)])
def test_members_that_fill_a_host_sleep_on_cores_of_their_own(cores, is_bound, monkeypatch):
    allowed, own = set(range(10, 10 + cores)), threading.local()

    def member(group):
        group.expect_batches(600_000)
        own.masks = []
        group.barrier()
        return own.masks

    monkeypatch.setattr("os.sched_getaffinity", lambda _: allowed)
    monkeypatch.setattr("os.sched_setaffinity", lambda _, mask: vars(own).get("masks", []).append(set(mask)))
    masks = run(16, member, nodes=[rank // 2 for rank in range(16)], spans_hosts=True)
    assert masks == [[{10 + rank % 2}, allowed] if is_bound else [] for rank in range(16)]


@pytest.mark.parametrize(
    ("nodes", "size", "posts", "is_all_to_all"),
    [
        (4, 42_000, 4, True),
        (4, 2**22, 9, False),
        (32, 4, 1, False),
        (32, 42_000, 3, False),
        (1024, 2**22, 49, False),
    ],
)
def test_the_route_follows_the_gang_and_the_vector(nodes, size, posts, is_all_to_all):
    first = first_layout([Peer("", str(node), str(node)) for node in range(nodes)], [""] * nodes)
    route = route_for(size, 4, 0, nodes, len(first.hubs))
    assert (len(route.slices), route.is_all_to_all) == (posts, is_all_to_all)
    assert len(first.partners(nodes - 1)) <= MOST_HUBS


@pytest.mark.parametrize(
    ("sizes", "teams_in", "most_sums"),
    [([8] * 32, [32], 1), ([4] * 64, [8] * 8, 1), ([2] * 128, [16] * 8, 1), ([8] * 16 + [2] * 64, None, 1)],
)
def test_many_teams_get_even_districts_that_each_send_one_sum(sizes, teams_in, most_sums):
    peers = [Peer("", str(node), str(node)) for node, size in enumerate(sizes) for _ in range(size)]
    first = first_layout(peers, [""] * len(sizes))
    counts = list(Counter(first.districts).values())
    assert counts == (teams_in or counts) and max(counts) <= 2 * min(counts)
    ranks = [[] for _ in counts]
    for team, district in zip(first.teams, first.districts, strict=True):
        ranks[district] += team
    assert max(map(len, Trees(ranks).names)) == most_sums


@pytest.mark.parametrize("has_districts", [False, True])
@pytest.mark.parametrize("odd_rank", [0, 1, 2, 9, 14])
@pytest.mark.parametrize(
    "odd_call",
    [
        lambda g: g.mark("return"),
        lambda g: g.broadcast(1),
        lambda g: g.all_reduce(np.zeros(1)),
        lambda g: g.all_reduce(np.zeros(3_000_000)),
    ],
)
def test_hubs_name_an_unmatched_call(odd_rank, odd_call, has_districts):
    def member(group):
        return odd_call(group) if group.rank == odd_rank else group.all_reduce(np.zeros(5_000))

    with RelayedGang([rank // 2 for rank in range(16)], has_districts) as gang:
        members = gang.start(member)
        message = gang.await_report(CallsUnmatched).message
        assert f"rank {odd_rank} " in message and not any(each.done() for each in members)


@pytest.mark.parametrize("dtype", ["f4", "f8", "i8"])
@pytest.mark.parametrize(("op", "ufunc"), [("sum", np.add), ("min", np.minimum), ("max", np.maximum)])
def test_odd_values_combine_as_in_numpy_at_any_alignment(dtype, op, ufunc):
    limits = np.iinfo(dtype) if dtype == "i8" else np.finfo(dtype)
    odd = [limits.min, limits.max, 0, -1] + ([] if dtype == "i8" else [np.nan, np.inf, -np.inf, -0.0, 1e-42])
    pairs = [np.array(values, dtype) for values in (np.repeat(odd, len(odd)), np.tile(odd, len(odd)))]

    def member(group):
        unaligned = np.frombuffer(bytearray(b"." + pairs[group.rank].tobytes()), dtype, offset=1)
        return group.all_reduce(unaligned, op, out=unaligned)

    first, second = run(2, member)
    assert first.tobytes() == second.tobytes()
    with np.errstate(all="ignore"):
        np.testing.assert_array_equal(first, ufunc(*pairs))
