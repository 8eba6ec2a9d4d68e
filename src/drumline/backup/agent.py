"""Lists the backup for the leading controller, and carries out its orders."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from functools import cache, partial
from typing import TypeVar, TypeVarTuple

import msgspec

from drumline.backup.job_logs import LogFiles
from drumline.backup.layout import PACK_BYTES, VERSION, Backup, DamagedCopyError, StoredRun, new_folder
from drumline.backup.places import Place, place_at
from drumline.control.config import ControllerConfig
from drumline.errors import DataLostError, Error
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import BackupOrder, BackupProgress, RunHistory
from drumline.protocol.job_log_messages import (
    CheckClaims,
    ClaimsSeen,
    KeyFound,
    LogFailed,
    LogOrder,
    LogOutcome,
    WriteLog,
    in_pieces,
)
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.node_messages import ArtifactPart, ListParts, Offer, ReadOffered
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Connection, Routes, serve
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.sockets import split_address
from drumline.storage.artifact_client import (
    READ_SILENCE_S,
    digest_of,
    read_part,
    store_artifact,
    store_volumes,
)
from drumline.system import encryption

log = logging.getLogger(__name__)
T = TypeVar("T")
Ts = TypeVarTuple("Ts")

RETRY_S = 1.0
RUNS_PER_PAGE = 200
WORK_PER_LISTING = 4  # Copies follow each other for so many times as long as the last listing took.


class Agent:
    """Talks only to its own controller, so it works only while that one leads."""

    def __init__(self, config: ControllerConfig, key: bytes) -> None:
        self._config, self._key, self._place = config, key, ""
        self._tokens = encryption.tokens()
        self._leader, self._pool = LeaderLink([config.address], key), ConnectionPool(key)

    async def run(self) -> None:
        await asyncio.gather(self._keep_runs(), self._keep_logs())

    async def _keep_logs(self) -> None:
        while True:
            leader = await self._leader.wait(timeout_s=None)
            with contextlib.suppress(Error, OSError):  # The other loop reports a place that cannot be used.
                if place := await leader.call(messages.GetBackupPlace()):
                    await self._serve_logs(leader, await asyncio.to_thread(place_at, place))
            await asyncio.sleep(RETRY_S)

    async def _serve_logs(self, leader: Connection, place: Place) -> None:
        backup = Backup(place, self._tokens)

        @cache
        def logs_under(key: bytes) -> LogFiles:
            return LogFiles(place, key)

        def carry_out(order: LogOrder) -> LogOutcome:
            if isinstance(order, CheckClaims):
                return ClaimsSeen(backup.claims())
            if not (backup.seal.key and isinstance(order, WriteLog) and order.files):
                backup.check_id(order.backup_id)
                backup.seal.find_key()
                if isinstance(order, WriteLog):
                    backup.seal.keep_tokens()
            outcome = logs_under(backup.seal.require_key()).carry_out(order)
            # A cluster that has written since this one was unlocked may have sealed the job's values.
            if isinstance(outcome, KeyFound) and (
                later := set(backup.seal.kept_tokens()) - set(self._tokens)
            ):
                outcome.old_tokens = [*self._tokens[1:], *sorted(later)]
            return outcome

        while True:
            order = await leader.call(messages.NextLogOrder())
            if isinstance(order, WriteLog):
                for number in range(1, order.pieces):
                    order.changes |= await leader.call(messages.GetLogPiece(number))
            try:
                outcome = await asyncio.to_thread(carry_out, order)
            except (Error, OSError) as error:
                outcome = LogFailed(str(error) or repr(error))
            if isinstance(outcome, KeyFound):
                outcome.records, *others = in_pieces(outcome.records, len)
                while others:
                    await leader.call(messages.NoteLogPiece(others.pop()))
            await leader.call(messages.LogOrderDone(outcome))
            del order, outcome  # Either may be large, and the next may be long in coming.

    async def _keep_runs(self) -> None:
        while True:
            # One connection, since a listing must be newer than the term of the leader that gets it.
            leader = await self._leader.wait(timeout_s=None)
            try:
                if place := await leader.call(messages.GetBackupPlace()):
                    self._place = place
                    await self._serve(leader, Backup(await asyncio.to_thread(place_at, place), self._tokens))
            except (Error, OSError) as error:
                log.warning("%s", error)
                leader.notify(BackupProgress(str(error) or repr(error), isinstance(error, DamagedCopyError)))
            await asyncio.sleep(RETRY_S)

    async def _serve(self, leader: Connection, backup: Backup) -> None:
        while True:
            began_at = time.monotonic()
            order = await leader.call(messages.NextBackupOrder(await self._do(backup.checked_listing)))
            until = (now := time.monotonic()) + WORK_PER_LISTING * (now - began_at)
            if not order:
                await leader.call(messages.AwaitBackupWork())
            while order:
                await self._carry_out(leader, backup, order)
                goes_on = isinstance(order, messages.WITHOUT_LISTING) and time.monotonic() < until
                order = await leader.call(messages.NextBackupOrder(None)) if goes_on else None

    async def _carry_out(self, leader: Connection, backup: Backup, order: BackupOrder) -> None:
        match order:
            case messages.ClaimBackup(number, cluster):
                await self._do(backup.claim, number, cluster)
            case messages.WriteId(id):
                await self._do(backup.write_id, id)
            case messages.DescribeRuns(folders):
                for start in range(0, max(len(folders), 1), RUNS_PER_PAGE):
                    page = folders[start : (end := start + RUNS_PER_PAGE)]
                    runs = {folder: await self._do(backup.described_run, folder) for folder in page}
                    await leader.call(messages.AdoptRuns(runs, is_last=end >= len(folders)))
            case messages.WriteKeys(keys, are_all):
                for key, exit_code in keys.items():
                    await self._do(backup.write_key, key, exit_code)
                if are_all:
                    await self._do(backup.note_keys_sealed)
            case messages.WriteTokens():
                await self._do(backup.seal.keep_tokens)
            case messages.MarkLostLogs(works):
                for key, work in works.items():
                    await self._do(backup.note_lost_log, key, work)
            case messages.DeleteLogs(files):
                for key, name in files:
                    await self._do(backup.delete_log_file, key, name)
            case messages.WriteCopy():
                await self._write(backup, order)
            case messages.RankCopy(folder, ranked_at):
                await self._do(backup.note_rank, folder, ranked_at)
            case messages.RestoreCopy():
                await leader.call(await self._restore(backup, order))
            case messages.CheckCopy(folder):
                await self._read(backup, folder, lambda _: None)
            case messages.DeleteCopies(folders, deleted):
                for run, claim in deleted:
                    await self._do(backup.note_deleted, run, claim)
                for folder in folders:
                    await self._do(backup.delete, folder)

    async def _do(self, action: Callable[[*Ts], T], *arguments: *Ts) -> T:
        try:
            result = await asyncio.to_thread(action, *arguments)
        except OSError as error:
            raise error if isinstance(error, Error) else Error(f"{self._place}: {error}") from None
        self._leader.notify(BackupProgress())
        return result

    async def _write(self, backup: Backup, order: messages.WriteCopy) -> None:
        folder, history = (
            new_folder(order.run.id, order.claim[0], order.version),
            msgspec.msgpack.encode(order.history),
        )
        pending, packs, parts = bytearray(history), 0, []

        async def write_packs(least_bytes: int) -> None:
            nonlocal packs
            while len(pending) >= least_bytes:
                await self._do(backup.write_pack, folder, packs, bytes(pending[:PACK_BYTES]))
                del pending[:PACK_BYTES]
                packs += 1

        await self._do(backup.seal.keep_tokens)
        await self._do(backup.begin, folder)
        if artifact := order.run.artifact:
            for each, holders in zip(artifact.with_volumes(), [order.holders, *order.volumes], strict=True):
                for part in await self._parts_of(each, holders):
                    if each is artifact or part.digest != each.root:
                        pending += await read_part(self._pool, holders, each, part.digest)
                        parts.append((part.digest, part.size))
                        await write_packs(PACK_BYTES)
        await write_packs(1)
        if (await self._do(backup.claims))[-1:] != [order.claim]:
            raise Error("the backup was emptied, or taken over by a newer cluster, during a copy")
        stored = StoredRun(VERSION, order.run, (digest_of(history), len(history)), parts)
        await self._do(backup.describe, folder, stored)

    async def _parts_of(self, artifact: Artifact, holders: list[NodeInfo]) -> list[ArtifactPart]:
        for holder in holders:
            with contextlib.suppress(Error):
                return await self._pool.ask(holder.address, ListParts(artifact), READ_SILENCE_S)
        raise DataLostError(f"no holder of {artifact.owner} at step {artifact.step} answers")

    async def _read(self, backup: Backup, folder: str, take: Callable[[bytes], object]) -> StoredRun:
        """Hands over the history and the parts, end to end. Raises `DamagedCopyError`."""
        stored = await self._do(backup.description, folder)
        chunks = backup.checked_chunks(folder, stored)
        while (chunk := await self._do(lambda: next(chunks, None))) is not None:
            take(chunk)
        return stored

    async def _restore(self, backup: Backup, order: messages.RestoreCopy) -> messages.CopyRestored:
        with contextlib.closing(encryption.ScratchFile(self._config.dir)) as file:
            stored = await self._read(backup, order.folder, file.append)
            extents, end = {}, 0
            for digest, size in stored.history, *stored.parts:
                extents[digest] = range(end, end := end + size)
            history = msgspec.msgpack.decode(file.read(0, stored.history[1]), type=RunHistory)
            holders, *volumes = await self._hand_to_nodes(stored, file, extents, order.nodes)
        assert stored.run.artifact
        return messages.CopyRestored(stored.run.artifact, holders, history, volumes)

    async def _hand_to_nodes(
        self,
        stored: StoredRun,
        file: encryption.ScratchFile,
        extents: dict[str, range],
        nodes: list[NodeInfo],
    ) -> list[list[str]]:
        def read(_: Connection, request: ReadOffered) -> bytes:
            self._leader.notify(BackupProgress())
            span = extents[request.digest][request.offset :][: request.length]
            return bytes(file.read(span.start, span.start + len(span)))

        assert stored.run.artifact
        routes, parts = Routes(), [ArtifactPart(*part) for part in stored.parts]
        gate = Gate(self._key, self._config.host, advertise=split_address(self._config.address)[0])
        offer = Offer(gate.address, f"the backup of {stored.run.id}")
        with contextlib.ExitStack() as stack:
            stack.callback(routes.subscribe(offer.topic, [ReadOffered], read))
            stack.callback(serve(gate, routes).close)
            store = partial(store_artifact, self._pool, nodes, None, offer=offer)
            return await store_volumes(store, nodes, stored.run.artifact, parts)
