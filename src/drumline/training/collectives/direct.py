"""Sums on one host, over links between the members themselves."""

import mmap
import os
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from drumline.training.collectives import _loop, pairs
from drumline.training.collectives.connect import Listener, Peer, connect, share_memory, team_of
from drumline.training.collectives.exchange import ADD_WORDS, Array, Combiner
from drumline.training.collectives.link import Link
from drumline.training.collectives.schedule import CIRCLE, Schedule
from drumline.training.collectives.stripes import BYTES_EACH, SEGMENT_BYTES, Circle

_Links = tuple[Link | Circle, ...]


class _Segment(NamedTuple):
    elements: slice
    instructions: bytes
    links: _Links


class DirectExchange:
    """Cores are the limit here, and not a link. Stripes and pairs keep every member's core at work."""

    def __init__(self, listener: Listener, rank: int, peers: Sequence[Peer], generation: int) -> None:
        self._rank, self._size, team = rank, len(peers), team_of(rank, peers)
        self._circle = circle = Circle(rank, [peer.node for peer in peers])
        self._has_one_node = len(team) == len(peers)
        in_team = team[1:] if rank == team[0] else team[:1]
        others = circle.counterparts
        in_sums = (others[each] for each in pairs.partners(others.index(rank), len(others)).all)
        linked = sorted({*pairs.partners(rank, len(peers)).all, *in_sums, *in_team})
        self._links = connect(listener, rank, peers, linked, generation)
        self.pieces_fd = share_memory(self._links, rank, team, "drumline-pieces")
        with open(share_memory(self._links, rank, team, "drumline-sums"), "r+b") as memory:
            memory.truncate(size := len(team) * BYTES_EACH)
            self._shared = circle.memory = mmap.mmap(memory.fileno(), size)
        circle.links = [link for peer, link in self._links.items() if peer in circle.ranks]
        self._scratch = np.empty(0, np.uint8)
        self._segments = lru_cache(256)(self._plan_segments)

    def reduce(
        self,
        stamp: bytes,
        flags: int,
        combiner: Combiner,
        source: Array,
        target: Array,
        spin_s: float,
        meanwhile: Callable[[], None] | None,
    ) -> int:
        if self._size == 1:
            target[:] = source
            return flags
        for part, instructions, links in (segments := self._segments(source.itemsize, len(source))):
            vectors = (source, target) if len(segments) == 1 else (source[part], target[part])
            buffers = *vectors, self._scratch, self._shared
            flags = _loop.run(instructions, links, stamp, flags, combiner, buffers, spin_s)
        return flags

    def gather(
        self,
        stamp: bytes,
        flags: int,
        starts: Sequence[int],
        words: Array,
        spin_s: float,
        meanwhile: Callable[[], None] | None,
    ) -> int:
        """Pairs can pass on just the bytes that they have, which is half the work of a sum."""
        if self._has_one_node:
            return self.reduce(stamp, flags, ADD_WORDS, words, words, spin_s, meanwhile)
        instructions, links = self._load(pairs.gather(self._rank, starts))
        buffers = words, words, self._scratch, self._shared
        return _loop.run(instructions, links, stamp, flags, ADD_WORDS, buffers, spin_s)

    def close(self) -> None:
        for link in self._links.values():
            link.close()
        os.close(self.pieces_fd)

    def _plan_segments(self, width: int, count: int) -> list[_Segment]:
        length = SEGMENT_BYTES // width
        parts = [slice(at, min(at + length, count)) for at in range(0, count or 1, length)]
        compile_once = lru_cache(lambda size: self._load(self._circle.schedule(size, width)))
        return [_Segment(part, *compile_once((part.stop - part.start) * width)) for part in parts]

    def _load(self, schedule: Schedule) -> tuple[bytes, _Links]:
        if schedule.scratch_bytes > len(self._scratch):
            self._scratch = np.empty(schedule.scratch_bytes, np.uint8)
        links = (self._circle if peer == CIRCLE else self._links[peer] for peer in schedule.peers)
        return schedule.instructions.tobytes(), tuple(links)
