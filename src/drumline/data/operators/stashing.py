"""Fetches the parcels that a reducer can have now, while it waits for lost maps. See journal/stashes.md.

A stash is a few objects. Each has parcels as they were stored, and then the index entries of each map
output. So a reducer gets the same bytes in the same order, with a stash or without.
"""

import uuid
from contextlib import ExitStack
from functools import partial
from typing import cast

import numpy as np
from msgspec import msgpack

from drumline.data.operators.context import Context
from drumline.data.operators.parcels import ENTRY, Locations
from drumline.data.operators.work import StashObject
from drumline.data.planner import sizes
from drumline.protocol.store_messages import Keep
from drumline.storage import buckets


def stash(context: Context, start: int, stop: int, source: str | None = None) -> list[StashObject]:
    """These buckets of all stored outputs in the task's tables, but for those that it has stashed before."""
    made: list[StashObject] = []
    names: list[str] = []
    with ExitStack() as undo:
        undo.callback(context.store.delete, names)
        for group in context.task.shared:
            maps = locations_of(context, group).unstashed(source)
            index = maps.find(context.store, start, stop)
            keys, data = list(index), maps.fetch(context.store, index)
            for run in sizes.runs([buckets.data_range(index[key])[1] for key in keys], sizes.BLOCK_BYTES):
                head, parcels, size = {}, [], 0
                for key in keys[run.start : run.stop]:
                    head[key] = _moved_to(size, index[key])
                    if index[key]:
                        parcels.append(next(data))
                        size += len(parcels[-1])
                names.append(f"{context.task.group}/stash.{uuid.uuid4().hex}")
                context.store.put(names[-1], [*parcels, packed := msgpack.encode(head)], Keep.INTERMEDIATE)
                made.append(StashObject(group, context.store.address, names[-1], size, len(packed)))
        undo.pop_all()
    return made


def locations_of(context: Context, group: str) -> Locations:
    """Where this task finds a stage's outputs."""
    table = context.shared(group, partial(Locations.load, group))
    if group not in context.stashed and (own := [each for each in context.task.stash if each.group == group]):
        context.stashed[group] = table.with_stash(context.store, own)
    return cast(Locations, context.stashed.get(group, table))


def _moved_to(offset: int, entries: bytes) -> bytes:
    moved = np.frombuffer(entries, ENTRY).copy()
    moved["offset"] = moved["offset"] - buckets.data_range(entries)[0] + offset
    return moved.tobytes()
