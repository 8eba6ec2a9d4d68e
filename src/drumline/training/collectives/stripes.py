"""Members of one node add in shared memory, where each takes one stripe of the vector."""

import select
from collections.abc import Sequence
from errno import ECONNRESET
from mmap import mmap
from typing import NoReturn

from drumline.protocol.sum_tree import additions_in, sum_tree
from drumline.training.collectives import _atomics, pairs
from drumline.training.collectives.link import Link
from drumline.training.collectives.schedule import NOTE_BYTES, Buffer, ByteSpan, Schedule
from drumline.training.collectives.stamp import mismatch

SEGMENT_BYTES = 2**20  # A long vector goes in segments that stay in the cache.
BYTES_EACH = 2 * SEGMENT_BYTES  # Of a node's memory. Only what is used takes any.


def circle_size(nodes: Sequence[str]) -> int:
    """How many neighbouring ranks add together. They must share a node, and be a subtree of `sum_tree`."""
    if len(set(nodes)) == 1:
        return len(nodes)
    size = len(nodes) & -len(nodes)
    while any(node != nodes[rank - rank % size] for rank, node in enumerate(nodes)):
        size //= 2
    return size


class Circle:
    """The ranks that add together with this one. `_loop` calls back while it waits for them."""

    fd, move = 0, None  # To `_loop` it is a link that carries nothing.

    def __init__(self, rank: int, nodes: Sequence[str]) -> None:
        size = circle_size(nodes)
        self._rank, self._place = rank, rank % size
        self.ranks = range(first := rank - self._place, first + size)
        self.counterparts = range(self._place, len(nodes), size)  # They have this stripe in all circles.
        self._notes = ByteSpan(
            Buffer.SHARED, nodes[:first].count(nodes[rank]) * BYTES_EACH, (1 + 2 * size) * NOTE_BYTES
        )
        self.links: list[Link] = []  # To some of its ranks.
        self.memory: mmap | None = None

    def schedule(self, size: int, width: int) -> Schedule:
        """After the notes come the result, and a slot for each member.

        A member fills its slot only after it has copied the previous result, and the result is written only
        after all slots are full. So nothing is overwritten while it is read.
        """
        plan, count = Schedule(), len(self.ranks)
        source, target = ByteSpan(Buffer.SOURCE, 0, size), ByteSpan(Buffer.TARGET, 0, size)
        if count == 1:
            pairs.add(plan, self.counterparts, self._rank, source, target, width)
            return plan
        result = ByteSpan(Buffer.SHARED, self._notes.start + self._notes.size, size)
        slots = [result._replace(start=result.start + SEGMENT_BYTES).repeated(each) for each in range(count)]
        plan.copy(source, slots[self._place])
        plan.meet(self._notes, self._place)
        own, *stripes = (span.part(self._place, count, width) for span in (result, *slots))
        *additions, last = additions_in(sum_tree(count))
        for one, other in additions:
            sum = ByteSpan(Buffer.SCRATCH, 0, own.size).repeated(one)
            plan.combine(stripes[one], stripes[other], sum)
            stripes[one] = sum
        plan.combine(stripes[last[0]], stripes[last[1]], own)
        pairs.add(plan, self.counterparts, self._rank, own, own, width)
        plan.meet(self._notes, self._place)
        plan.copy(result, target)
        return plan

    def check_health(self, awaited: int) -> None:
        """A rank that has closed its links may have been at the meeting first."""
        for link in self.links:
            (hang_up := select.poll()).register(link.fd, select.POLLRDHUP)
            if hang_up.poll(0) and _atomics.add(self.memory, self._notes.start, 0) < awaited:
                link.fail(ECONNRESET)

    def refuse(self, place: int, ours: bytes, theirs: bytes) -> NoReturn:
        raise mismatch(self._rank, ours, self.ranks[place], theirs)
