"""Sums on one host, over links between the members themselves."""

import mmap
import os
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from drumline.training.collectives import _loop, one_node
from drumline.training.collectives.connect import Listener, Peer, connect, share_memory, team_of
from drumline.training.collectives.exchange import ADD_WORDS, Array, Combiner
from drumline.training.collectives.link import Link
from drumline.training.collectives.pairs import Pairs, partners
from drumline.training.collectives.schedule import Schedule

SEGMENT_BYTES = 2**20  # A long vector goes in pieces that stay in the cache.


class _Segment(NamedTuple):
    elements: slice
    instructions: bytes
    links: tuple[Link, ...]


class DirectExchange:
    """Cores are the limit here, and not a link. Pairs keep every member's core at work."""

    def __init__(self, listener: Listener, rank: int, peers: Sequence[Peer], generation: int) -> None:
        self._rank, self._size, team = rank, len(peers), team_of(rank, peers)
        self._pairs = Pairs([peer.node for peer in peers])
        self._has_one_node = len(team) == len(peers)
        in_team = team[1:] if rank == team[0] else team[:1]
        linked = sorted({*partners(rank, len(peers)).all, *in_team})
        self._links = connect(listener, rank, peers, linked, generation)
        self.pieces_fd = share_memory(self._links, rank, team, "drumline-pieces")
        with open(share_memory(self._links, rank, team, "drumline-sums"), "r+b") as memory:
            memory.truncate(size := (len(team) + 1) * SEGMENT_BYTES)
            self._shared = mmap.mmap(memory.fileno(), size)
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
        for part, instructions, links in self._segments(source.itemsize, len(source)):
            buffers = source[part], target[part], self._scratch, self._shared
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
        if self._adds_in_memory(words.nbytes):
            return self.reduce(stamp, flags, ADD_WORDS, words, words, spin_s, meanwhile)
        instructions, links = self._load(self._pairs.gather(self._rank, starts))
        buffers = words, words, self._scratch, self._shared
        return _loop.run(instructions, links, stamp, flags, ADD_WORDS, buffers, spin_s)

    def close(self) -> None:
        for link in self._links.values():
            link.close()
        os.close(self.pieces_fd)

    def _adds_in_memory(self, size: int) -> bool:
        return self._has_one_node and size >= one_node.LEAST_BYTES

    def _plan_segments(self, width: int, count: int) -> list[_Segment]:
        length, is_in_memory = SEGMENT_BYTES // width, self._adds_in_memory(count * width)
        parts = [slice(at, min(at + length, count)) for at in range(0, count or 1, length)]
        # Ranks that made unmatched calls could take different routes, and wait for each other for ever. So
        # every call begins in pairs, where some rank sees the mismatch.
        check = [(False, slice(0, 0))] if is_in_memory else []
        compile_once = lru_cache(self._compile)
        return [
            _Segment(part, *compile_once(in_memory, (part.stop - part.start) * width, width))
            for in_memory, part in check + [(is_in_memory, part) for part in parts]
        ]

    def _compile(self, in_memory: bool, size: int, width: int) -> tuple[bytes, tuple[Link, ...]]:
        if in_memory:
            return self._load(one_node.schedule(self._rank, self._size, size, width, SEGMENT_BYTES))
        return self._load(self._pairs.schedule(self._rank, size, width))

    def _load(self, schedule: Schedule) -> tuple[bytes, tuple[Link, ...]]:
        if schedule.scratch_bytes > len(self._scratch):
            self._scratch = np.empty(schedule.scratch_bytes, np.uint8)
        return schedule.instructions.tobytes(), tuple(self._links[peer] for peer in schedule.peers)
