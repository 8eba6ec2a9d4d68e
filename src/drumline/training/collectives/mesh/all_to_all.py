"""`Gang.all_to_all`: one object from each rank to each. See journal/all-to-all.md."""

import pickle
from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Any

import numpy as np

from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.mesh.mesh import Mesh, Message
from drumline.training.collectives.pickling import dumps
from drumline.training.collectives.stamp import Call


def all_to_all(
    group: CollectiveGroup, open_mesh: Callable[[], Mesh], is_twinned: bool, objects: Sequence[Any]
) -> list[Any]:
    if len(objects) != group.size:
        raise ValueError(f"all_to_all needs an object for each of the {group.size} ranks, not {len(objects)}")
    pickles = [dumps(each) for each in objects]
    # A rank's replica has no place in a mesh, so then everything goes to every rank.
    if group.mesh_call is None and any(group.all_gather(is_twinned, "mesh")):
        return [pickle.loads(theirs[group.rank]) for theirs in group.all_gather(pickles)]
    mesh = open_mesh()
    return list(map(pickle.loads, mesh.call(Call("all_to_all"), lambda: _exchange(mesh, pickles))))


def _exchange(mesh: Mesh, pickles: list[bytes]) -> list[memoryview]:
    """A message has the sizes of its pickles, by sender and then receiver, and then those pickles."""
    memory, cells, members = mesh.board.memory, mesh.cells.ranks, mesh.members
    starts = mesh.post(list(accumulate(map(len, pickles), initial=mesh.board.put(*pickles))))
    cuts = (starts[:, cells[other].start : cells[other].stop + 1] for other in mesh.carried)
    spans = mesh.swap([Message([np.diff(cut), *(memory[row[0] : row[-1]] for row in cut)]) for cut in cuts])
    found = []
    for ranks, at in zip(cells, mesh.meet([at for at, _ in spans]).tolist(), strict=True):
        sizes = np.frombuffer(memory, np.int64, len(ranks) * len(members), at)
        ends = list(accumulate(sizes.tolist(), initial=at + sizes.nbytes))
        own = range(mesh.rank - members[0], len(sizes), len(members))
        found += [memory[ends[each] : ends[each + 1]] for each in own]
    return found
