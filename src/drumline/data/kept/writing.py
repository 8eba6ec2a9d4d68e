"""Makes a query's blocks, has two machines fsync each volume of them, and gives them their name."""

import asyncio
from contextlib import AbstractContextManager

import polars as pl

from drumline.data import codes
from drumline.data.kept.format import Contents, KeptBlock, encode_contents, write_blocks
from drumline.data.logical import nested_splits
from drumline.data.operators import codec
from drumline.data.planner import sizes
from drumline.data.planner.flow import schema_of
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query, together
from drumline.data.scheduler.stage import Stage
from drumline.errors import ClusterUnavailableError, DataLostError, Error, OutOfSpaceError
from drumline.protocol.control_messages import NODE_RETURN_S, TooFewHoldersError
from drumline.protocol.kept_messages import AbandonKept, KeepOrder, KeepRows, StoredRows, new_owner
from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.types import Artifact
from drumline.rpc.retry import attempts_async
from drumline.storage.artifact_client import digest_of, store_artifact

# Between these, each node gets a volume. The controller tracks each, and one node repairs it.
SMALL_VOLUME_BYTES, LARGE_VOLUME_BYTES = 32 * sizes.MIB, 1024 * sizes.MIB
RETRY_S = 0.5


async def write(order: KeepOrder, query: Query) -> Artifact:
    """Returns the version that the call ends with, which is another's if it may reuse that."""
    stage = await query.add_stage("last", await plan_last_stage(query), write_blocks, "keep")
    query.free_spent_inputs(stage)
    await query.measure(stage)
    plan = query.pinned.plan
    notes = await asyncio.to_thread(codes.footer_notes, plan, query.vocabularies.states)
    writer = _Writer(query, stage, notes | nested_splits.footer_notes(plan))
    try:
        return await writer.save(order)
    except OutOfSpaceError as error:
        raise OutOfSpaceError(f"the disks have no room to keep {order.name!r}: {error}") from None
    finally:
        query.engine.session.leader.notify(AbandonKept(writer.artifact))


class _Writer:
    """The blocks stay in the stores until the end, so a volume that loses a holder can be stored again."""

    def __init__(self, query: Query, stage: Stage, notes: dict[str, str]) -> None:
        self._session, self._query, self._stage = query.engine.session, query, stage
        made, nodes = list(stage.objects()), max(len(self._session.nodes), 1)
        share = min(max(stage.size // nodes, SMALL_VOLUME_BYTES), LARGE_VOLUME_BYTES)
        volumes = [made[run.start : run.stop] for run in sizes.runs([part.size for *_, part in made], share)]
        schemas = {codec.codec_for(pl.DataFrame(schema=schema_of(stage) or query.pinned.plan.schema)).id: 0}
        blocks = [
            KeptBlock(part.digest, number, int(part.layout), schemas.setdefault(part.schema, len(schemas)))
            for number, volume in enumerate(volumes)
            for *_, part in volume
        ]
        self._root = encode_contents(Contents(list(schemas), blocks, notes))
        owner = new_owner(self._session.caller)
        self.artifact = Artifact(owner, 0, 0, True, digest_of(self._root), len(volumes))
        self._blocks = dict(zip(self.artifact.with_volumes(), [[], *volumes], strict=True))
        self._holders: dict[Artifact, dict[str, int]] = {each: {} for each in self._blocks}
        self._turns = asyncio.Semaphore(nodes)

    async def save(self, order: KeepOrder) -> Artifact:
        session, unsafe = self._session, list(self._holders)
        problem: Error | None = None

        def waiting() -> AbstractContextManager[None]:
            return session.waiting_for(f"two machines to keep {order.name!r}: {problem}")

        async for _ in attempts_async(NODE_RETURN_S, RETRY_S, waiting):
            tasks = {task for each in unsafe for task, *_ in self._blocks[each]}
            self._query.demand(self._stage, sorted(tasks))
            problems = dict(zip(unsafe, await together(list(map(self._store, unsafe))), strict=True))
            if not (problem := next(filter(None, problems.values()), None)):
                try:
                    kept = await session.leader.call(KeepRows(session.caller, order, self._stored()))
                    assert kept
                    return kept
                except TooFewHoldersError as error:
                    problem = error
                except (DataLostError, ClusterUnavailableError) as error:
                    raise type(error)(f"{order.name!r} may have been kept, but {error}") from None
            unsafe = [each for each in self._holders if problems.get(each) or self._has_lost_holder(each)]
            unsafe = unsafe or list(self._holders)  # They were stored while a second machine was away.
        raise ClusterUnavailableError(f"the rows {order.name!r} could not be kept: {problem}")

    def _stored(self) -> StoredRows:
        """A node that has come back between two volumes counts as its older self, so both are checked."""
        pairs = sorted((each for holders in self._holders.values() for each in holders.items()), reverse=True)
        holders = [list(each) for each in self._holders.values()]
        return StoredRows(self.artifact, self._stage.rows, self._stage.size, holders, dict(pairs))

    def _has_lost_holder(self, artifact: Artifact) -> bool:
        usable = {(node.id, node.incarnation) for node in self._session.drains.checkpoint_holders()}
        return not usable.issuperset(self._holders[artifact].items())

    async def _store(self, artifact: Artifact) -> Error | None:
        """Returns a failure that may pass."""
        session, stage, stores = self._session, self._stage, self._query.engine.stores
        root = self._root if artifact == self.artifact else self.artifact.root.encode()
        parts, blocks = [ArtifactPart(artifact.root, len(root), root)], self._blocks[artifact]
        async with self._turns:
            await self._query.until(lambda: not any(task in stage.missing for task, *_ in blocks))
            for task, key, part in blocks:
                place = stores.address(stage.holders[task] or ""), f"{stage.group}/{key}"
                parts.append(ArtifactPart(part.digest, part.size, objects=[place]))
            nodes, last = session.drains.checkpoint_holders(), list(self._holders[artifact])
            unwell = {*session.health.shunned, *session.quiet}
            try:
                ids = await store_artifact(session.pool, nodes, session.caller, artifact, parts, last, unwell)
            except (DataLostError, ClusterUnavailableError) as error:
                for source in {source for part in parts for source, _ in part.objects}:
                    await stores.unreadable(source, may_blame=False)
                return error
        self._holders[artifact] = {node.id: node.incarnation for node in nodes if node.id in ids}
        return None
