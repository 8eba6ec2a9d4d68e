"""A node's side of a repair, from scripted holders."""

import asyncio
from collections import Counter

from drumline.node.checkpoint_store import CheckpointStore
from drumline.protocol.node_messages import CopyArtifact, ListParts
from drumline.protocol.types import NodeInfo
from drumline.rpc.frames import ConnectionLostError
from drumline.storage.artifact_files import PACKED_PART_BYTES
from tests.node.harness import artifact_of, until, with_rig

ARTIFACT, PARTS = artifact_of(*(bytes([number]) * PACKED_PART_BYTES for number in range(5)))


class Holders:
    def __init__(self):
        self.reads, self.may_finish = Counter(), asyncio.Event()

    async def ask(self, address, request, silence_s):
        if isinstance(request, ListParts):
            return PARTS
        self.reads[address] += 1
        if address == "hung":
            raise ConnectionLostError("it is silent")
        if address == "silent":
            await asyncio.Event().wait()
        if request.digest == PARTS[-1].digest:
            await self.may_finish.wait()
        return next(part.inline for part in PARTS if part.digest == request.digest)


def order(*addresses):
    return CopyArtifact(1, ARTIFACT, 7, [NodeInfo(each, 1, each, "", "", 1, 0) for each in addresses])


@with_rig
async def test_a_holder_that_does_not_answer_is_waited_for_once(rig):
    (holders := Holders()).may_finish.set()
    await CheckpointStore(rig.folder, None, holders, None, None).copy(order("hung", "sound"))
    assert holders.reads == {"hung": 1, "sound": 5}


@with_rig
async def test_a_repeated_order_joins_the_copy_that_is_under_way(rig):
    store = CheckpointStore(rig.folder, None, holders := Holders(), None, None)
    both = asyncio.gather(store.copy(order("slow")), store.copy(order("slow")))
    await until(lambda: store.copied_bytes == {"r1": 4 * PACKED_PART_BYTES})
    holders.may_finish.set()
    await both
    assert (holders.reads, store.copies[0].revision, store.copied_bytes) == ({"slow": 5}, 7, {})


@with_rig
async def test_an_order_without_a_silent_holder_ends_the_wait_for_it(rig):
    store = CheckpointStore(rig.folder, None, holders := Holders(), None, None)
    holders.may_finish.set()
    first = asyncio.ensure_future(store.copy(order("silent", "sound")))
    await until(lambda: holders.reads["silent"])
    await asyncio.gather(first, store.copy(order("sound")))
    assert holders.reads == {"silent": 1, "sound": 5}
