"""The table in which pieces are taken and added, the seeds of a piece, and the offer of a sum."""

import os
import random
import select
from itertools import permutations

import numpy as np
import pytest
from xxhash import xxh3_128_intdigest

from drumline.system import linux
from drumline.training.collectives import pieces
from drumline.training.collectives.exchange import ADD_WORDS
from drumline.training.collectives.pieces import PieceTable, Shelf, note_for
from drumline.training.collectives.stamp import Call
from drumline.training.member.map_reduce.seeds import PieceSeeds
from tests.training.collectives.gangs import RelayedGang, vector

FORM = (("x", np.dtype(np.int64), ()),)


@pytest.fixture
def fd():
    yield (fd := linux.memfd_create("pieces"))
    os.close(fd)


def lots_of(table, shelf, count, is_kept=True):
    table.put(shelf, {"x": np.arange(count)}, count, FORM, 0, is_kept)
    return table.lots(shelf, FORM, 1, int)


def finish(lot, number, result):
    note = note_for(Call("map_reduce", result.dtype.name, result.shape).pack())
    return lot.finish(number, lot.pieces, note, result, False)


@pytest.mark.parametrize("dtype", ["float32", "float64", "int64"])
def test_pieces_are_added_first_to_last_in_whatever_order_they_end(fd, dtype):
    table, results = PieceTable(fd, 1, 0), [vector(number, 101, dtype) for number in range(5)]
    for key, order in enumerate(permutations(range(5)), 1):
        lot = next(lots_of(table, Shelf(0, key), 5))
        assert list(lot.numbers) == list(range(5))
        assert [finish(lot, number, results[number]) for number in order] == [False] * 4 + [True]
        assert table.cell_of(0)[: results[0].nbytes] == sum(results[1:], results[0]).tobytes()


def test_of_processes_that_race_one_completes_the_sum(fd):
    table, results = PieceTable(fd, 1, 0), [vector(number, 50_000, "float32") for number in range(16)]
    for key in range(1, 11):
        lot, (gate, opener), pids = next(lots_of(table, Shelf(0, key), 16)), os.pipe(), []
        for _ in range(3):
            if not (pid := os.fork()):
                try:
                    os.read(gate, 1)
                    os._exit(sum(finish(lot, number, results[number]) for number in lot.numbers))
                finally:
                    os._exit(9)
            pids.append(pid)
        os.write(opener, b"...")
        assert sorted(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids) == [0, 0, 1]
        assert table.cell_of(0)[: results[0].nbytes] == sum(results[1:], results[0]).tobytes()
        os.close(gate), os.close(opener)


def test_a_process_that_lags_takes_nothing_from_a_later_batch_on_its_shelf(fd):
    table = PieceTable(fd, 1, 0)
    old, new = (next(lots_of(table, Shelf(0, key), 3)) for key in (1, 5))
    assert (list(old.numbers), list(new.numbers)) == ([], [0, 1, 2])


def test_a_member_does_not_leave_its_pieces_to_one_that_works_on_another_shelf(fd, monkeypatch):
    monkeypatch.setattr(pieces, "usable_cores", lambda: 1)
    one, other = PieceTable(fd, 2, 0), PieceTable(fd, 2, 1)
    next(lots_of(one, Shelf(0, 1), 3, is_kept=False))
    assert list(next(lots_of(other, Shelf(4, 1), 3, is_kept=False)).numbers) == [0, 1, 2]


def test_a_second_offer_for_one_member_does_not_count_for_another():
    def member(group):
        if group.rank == 0:
            for _ in range(2):
                group.exchange.offer(0, b"", 0, ADD_WORDS, memoryview(bytes(8)))
            return select.select([group.exchange.fds[1]], [], [], 0)[0], gang.relays[0].team.lacking

    with RelayedGang([0, 0]) as gang:
        assert gang.run(member)[0] == ([], None)


def draws(numpy, python):
    return numpy.normal(), numpy.randint(9, dtype=np.uint32), numpy.binomial(99, 0.4), python.gauss()


def test_a_piece_has_the_streams_that_the_libraries_own_calls_would_give():
    seeds, before = PieceSeeds(), (repr(np.random.get_state(legacy=False)), random.getstate())
    for key in b"", b"a", b"b", b"a":
        bits, number = np.random.PCG64(), xxh3_128_intdigest(key)
        bits.state = bits.state | {"state": {"state": number, "inc": number >> 64 | 1}}
        expected = draws(np.random.RandomState(bits), random.Random(number >> 64))
        with seeds:
            for meddle in int, int, np.random.seed, lambda: np.random.set_bit_generator(np.random.SFC64()):
                seeds.seed(key)
                assert draws(np.random, random) == expected
                meddle()
    assert (repr(np.random.get_state(legacy=False)), random.getstate()) == before
