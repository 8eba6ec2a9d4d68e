"""One round trip: gradients and wanted keys go to the ranks that own those rows, and updated rows come back.

A row's gradients are added in the order of `sum_tree`, leaving out the ranks that have none.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from drumline.training.collectives.mesh import _rows
from drumline.training.collectives.mesh.mesh import Mesh, Message

NO_KEYS = np.empty(0, np.uint32)
DENSE_WIDTH = 64


class Update(NamedTuple):
    keys: np.ndarray = NO_KEYS  # Sorted and distinct, as all keys here are.
    sums: np.ndarray = np.empty(0, np.float32)
    weight: int = 0  # The owner gets the sum over all ranks.


class Lane(NamedTuple):
    """One table's part in a round trip."""

    width: int
    bounds: Sequence[int]  # Each rank owns the keys from its bound to the next.
    update: Update
    wanted: np.ndarray
    apply: Callable[[Update], np.ndarray]  # Gets the gang's update of this rank's rows, and returns them all.


def dense_lane(vector: np.ndarray, ranks: int) -> Lane:
    """An all-reduce, as rows that every rank updates and wants."""
    keys = np.arange(-(-vector.size // DENSE_WIDTH), dtype=np.uint32)
    (padded := np.zeros(len(keys) * DENSE_WIDTH, np.float32))[: vector.size] = vector.ravel()
    bounds = (np.arange(ranks + 1) * len(keys) // ranks).tolist()
    return Lane(DENSE_WIDTH, bounds, Update(keys, padded), keys, lambda update: update.sums)


def round_trip(mesh: Mesh, lanes: Sequence[Lane]) -> list[np.ndarray]:
    """Returns each lane's wanted rows."""
    memory, put = mesh.board.memory, mesh.board.put
    posted = mesh.post(
        [
            (put(keys), put(sums), len(keys), put(wanted), 0, len(wanted), weight)
            for _, _, (keys, sums, weight), wanted, _ in lanes
        ]
    )
    requests, asked = _requests(mesh, lanes, posted.reshape(len(posted), len(lanes), -1))
    spans = mesh.meet(mesh.swap(requests)).reshape(-1, 2)
    ends = _serve(mesh, lanes, spans)
    mesh.meet()
    answers = mesh.swap([Message([memory[spans[cell, 1] : ends[cell]]]) for cell in mesh.carried])
    for lists, (at, _) in zip(asked, answers, strict=True):
        for each in lists:
            each[1] += at
    answered, found = mesh.meet(asked).reshape(-1, len(lanes), 3), []
    for index, lane in enumerate(lanes):
        found.append(np.empty((len(lane.wanted), lane.width), np.float32))
        _rows.pick(memory, answered[:, index].copy(), lane.width, lane.wanted, found[-1])
    return found


def _requests(
    mesh: Mesh, lanes: Sequence[Lane], posted: np.ndarray
) -> tuple[list[Message], list[list[list[int]]]]:
    """This cell's message to each carried one, and the lists that each answer will hold.

    A message has three numbers for each lane: its updated keys, its wanted keys and its weight. Then come
    each lane's updated keys, their sums, and its wanted keys.
    """
    cells = [mesh.cells.ranks[cell] for cell in mesh.carried]
    heads = np.empty((len(cells), len(lanes), 3), np.int64)
    bodies, rooms = [[head] for head in heads], [0] * len(cells)
    asked: list[list[list[int]]] = [[] for _ in cells]
    for index, lane in enumerate(lanes):
        bounds = [lane.bounds[cells[0].start], *(lane.bounds[ranks.stop] for ranks in cells)]
        notes, limits = posted[:, index], (bounds[0], bounds[-1])
        keys, sums = _merge(mesh, notes[:, :3], lane.width, limits, mesh.inside)
        wanted, _ = _merge(mesh, notes[:, 3:6], 0, limits, mesh.inside)
        wanted_at, weight = mesh.board.put(wanted), notes[:, 6].sum()
        cuts, wanted_cuts = (
            each.searchsorted(np.array(bounds, np.uint32)).tolist() for each in (keys, wanted)
        )
        for at, body in enumerate(bodies):
            (low, high), (first, end) = cuts[at : at + 2], wanted_cuts[at : at + 2]
            heads[at, index] = high - low, end - first, weight
            body += keys[low:high], sums[low:high], wanted[first:end]
            asked[at].append([wanted_at + 4 * first, rooms[at], end - first])
            rooms[at] += 4 * lane.width * (end - first)
    return list(map(Message, bodies, rooms)), asked


def _serve(mesh: Mesh, lanes: Sequence[Lane], spans: np.ndarray) -> np.ndarray:
    """Update this rank's rows, and write them into the answer behind each message. Returns their ends."""
    memory, head_bytes = mesh.board.memory, 24 * len(lanes)
    heads = b"".join([memory[at : at + head_bytes] for at in spans[:, 0].tolist()])
    by_lane = np.frombuffer(heads, np.int64).reshape(len(spans), len(lanes), 3).transpose(1, 2, 0)
    at, answer_at = spans[:, 0] + head_bytes, spans[:, 1]
    for lane, (updated, wanted, weights) in zip(lanes, by_lane, strict=True):
        limits, sums_at = (lane.bounds[mesh.rank], lane.bounds[mesh.rank + 1]), at + 4 * updated
        merged = _merge(mesh, np.array([at, sums_at, updated]).T, lane.width, limits, mesh.between)
        values, wanted_at = (
            lane.apply(Update(*merged, int(weights.sum()))),
            sums_at + 4 * lane.width * updated,
        )
        _rows.answer(memory, np.array([wanted_at, answer_at, wanted]).T.copy(), lane.width, limits[0], values)
        at, answer_at = wanted_at + 4 * wanted, answer_at + 4 * lane.width * wanted
    return answer_at


def _merge(
    mesh: Mesh, lists: np.ndarray, width: int, limits: tuple[int, int], additions: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    most = min(int(lists[:, 2].sum()), limits[1] - limits[0])
    keys, sums = np.empty(most, np.uint32), np.empty((most, width), np.float32)
    count = _rows.merge(mesh.board.memory, lists.copy(), width, *limits, additions, keys, sums)
    return keys[:count], sums[:count]
