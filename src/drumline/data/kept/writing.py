"""Makes a query's blocks, has two nodes fsync each volume of them, and commits them under a name."""

import asyncio
from contextlib import AbstractContextManager
from typing import NamedTuple

import polars as pl

from drumline.data import codes
from drumline.data.kept.format import Contents, KeptBlock, encode_contents
from drumline.data.logical import nested_splits
from drumline.data.operators import codec
from drumline.data.operators.blocks import write_kept
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.data.planner.flow import schema_of
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query, together
from drumline.data.scheduler.stage import Stage
from drumline.errors import ClusterUnavailableError, DataLostError, Error
from drumline.protocol.control_messages import NODE_RETURN_S, TooFewHoldersError
from drumline.protocol.kept_messages import AbandonKept, CommitKept, new_owner
from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.types import Artifact
from drumline.rpc.retry import attempts_async
from drumline.runtime.session import Session
from drumline.storage.artifact_client import digest_of, store_artifact

VOLUME_BYTES = 256 * sizes.MIB  # A repair copies one volume, and must do so within a minute.
SMALL_VOLUME_BYTES = sizes.MIB
RETRY_S = 0.5


class _Made(NamedTuple):
    task: int
    key: str
    part: Part


async def write(session: Session, name: str, days: float, query: Query) -> None:
    stage = await query.add_stage("last", await plan_last_stage(query), write_kept, "keep")
    await query.complete(stage)
    plan = query.pinned.plan
    notes = await asyncio.to_thread(codes.footer_notes, plan, query.vocabularies.states)
    writer = _Writer(session, query, stage, notes | nested_splits.footer_notes(plan))
    try:
        await writer.save(name, days)
    except BaseException:
        session.leader.notify(AbandonKept(writer.artifact))
        raise


class _Writer:
    """The blocks stay in the stores until the commit, so a volume that loses a holder can be stored again."""

    def __init__(self, session: Session, query: Query, stage: Stage, notes: dict[str, str]) -> None:
        self._session, self._query, self._stage = session, query, stage
        outputs = enumerate(stage.outputs)
        made = [_Made(task, *each) for task, output in outputs if output for each in output.objects(task)]
        share = max(stage.size // max(len(session.nodes), 1), SMALL_VOLUME_BYTES)
        runs = sizes.runs([each.part.size for each in made], min(share, VOLUME_BYTES))
        volumes = [made[run.start : run.stop] for run in runs]
        schema = schema_of(stage) or query.pinned.plan.schema
        schemas = {codec.codec_for(pl.DataFrame(schema=schema)).id: 0}
        blocks = [
            KeptBlock(part.digest, number, int(part.layout), schemas.setdefault(part.schema, len(schemas)))
            for number, volume in enumerate(volumes)
            for _, _, part in volume
        ]
        self._root = encode_contents(Contents(list(schemas), blocks, notes))
        self.artifact = Artifact(new_owner(session.caller), 0, 0, True, digest_of(self._root), len(volumes))
        self._blocks = dict(zip(self.artifact.with_volumes(), [[], *volumes], strict=True))
        self._holders: dict[Artifact, dict[str, int]] = {each: {} for each in self._blocks}
        self._turns = asyncio.Semaphore(max(len(session.nodes), 1))

    async def save(self, name: str, days: float) -> None:
        session, stage, unsafe = self._session, self._stage, list(self._holders)
        problem: Error | None = None

        def waiting() -> AbstractContextManager[None]:
            return session.waiting_for(f"two machines to keep {name!r}: {problem}")

        async for _ in attempts_async(NODE_RETURN_S, RETRY_S, waiting):
            problems = dict(zip(unsafe, await together(list(map(self._store, unsafe))), strict=True))
            if not (problem := next(filter(None, problems.values()), None)):
                holders = list(self._holders.values())
                try:
                    return await session.leader.call(
                        CommitKept(session.caller, name, days, self.artifact, stage.rows, stage.size, holders)
                    )
                except TooFewHoldersError as error:
                    problem = error
            unsafe = [each for each in self._holders if problems.get(each) or self._has_lost_holder(each)]
            unsafe = unsafe or list(self._holders)  # They were stored while a second machine was away.
        raise ClusterUnavailableError(f"the dataset {name!r} could not be kept: {problem}")

    def _has_lost_holder(self, artifact: Artifact) -> bool:
        nodes = self._session.nodes
        return any(
            id not in nodes or nodes[id].incarnation != at for id, at in self._holders[artifact].items()
        )

    async def _store(self, artifact: Artifact) -> Error | None:
        """Returns a failure that may pass."""
        session, stage, stores = self._session, self._stage, self._query.engine.stores
        root = self._root if artifact == self.artifact else self.artifact.root.encode()
        parts, blocks = [ArtifactPart(artifact.root, len(root), root)], self._blocks[artifact]
        async with self._turns:
            await self._query.until(lambda: not any(each.task in stage.missing for each in blocks))
            for task, key, part in blocks:
                place = stores.address(stage.holders[task] or ""), f"{stage.group}/{key}"
                parts.append(ArtifactPart(part.digest, part.size, objects=[place]))
            nodes, last = session.drains.checkpoint_holders(), list(self._holders[artifact])
            try:
                ids = await store_artifact(
                    session.pool, nodes, session.caller, artifact, parts, last, session.health.shunned
                )
            except (DataLostError, ClusterUnavailableError) as error:
                for source in {source for part in parts for source, _ in part.objects}:
                    await stores.unreadable(source, may_blame=False)
                return error
        self._holders[artifact] = {node.id: node.incarnation for node in nodes if node.id in ids}
        return None
