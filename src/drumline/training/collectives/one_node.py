"""An all-reduce of long vectors in the shared memory of a gang that has one node. Pure."""

from drumline.protocol.sum_tree import additions_in, sum_tree
from drumline.training.collectives.schedule import Buffer, ByteSpan, Schedule

# From here on, waking the members once more costs less than exchanging in pairs.
LEAST_BYTES = 128 * 2**10


def schedule(rank: int, ranks: int, size: int, width: int, segment_bytes: int) -> Schedule:
    """Each member adds one stripe. The memory has the result, and then a slot for each member.

    A member fills its slot only after it has copied the previous result, and the result is written only
    after all slots are full. So nothing is overwritten while it is read.
    """
    plan, result = Schedule(), ByteSpan(Buffer.SHARED, 0, size)
    slots = [ByteSpan(Buffer.SHARED, segment_bytes, size).repeated(each) for each in range(ranks)]
    plan.copy(ByteSpan(Buffer.SOURCE, 0, size), slots[rank])
    _meet(plan, rank, ranks)
    stripes = [slot.part(rank, ranks, width) for slot in slots]
    *additions, (lower, upper) = additions_in(sum_tree(ranks))
    for one, other in additions:
        plan.combine(stripes[one], stripes[other], stripes[one])
    plan.combine(stripes[lower], stripes[upper], result.part(rank, ranks, width))
    _meet(plan, rank, ranks)
    plan.copy(result, ByteSpan(Buffer.TARGET, 0, size))
    return plan


def _meet(plan: Schedule, rank: int, ranks: int) -> None:
    """Empty frames through rank 0."""
    if rank:
        plan.send(0)
        plan.receive(0)
    else:
        for other in range(1, ranks):
            plan.receive(other)
        plan.wait()
        for other in range(1, ranks):
            plan.send(other)
    plan.wait()
