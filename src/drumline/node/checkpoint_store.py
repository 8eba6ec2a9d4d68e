"""The durable artifacts that a node holds: checkpoints and submitted programs.

The store deletes an artifact only on the word of the controller or of its writer. It cannot tell by itself
that one with no commit note is unsaved: the controller may have committed it and died before saying so.
Nor can it tell a damaged copy from a disk that fails for a while, so a copy that fails a check is doubted:
it is not offered, its files stay, and it is checked again.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import shutil
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import xxhash

from drumline.errors import DataLostError, Error, OutOfSpaceError
from drumline.node.disk import CountedWork, off_loop
from drumline.node.repair import COPY_SILENCE_S, Repair
from drumline.protocol.control_messages import HeldCopy
from drumline.protocol.health_messages import DiskError
from drumline.protocol.kept_messages import is_kept
from drumline.protocol.node_messages import (
    ArtifactPart,
    CopyArtifact,
    Offer,
    PruneArtifacts,
    ReadOffered,
    ReadPart,
)
from drumline.protocol.store_messages import Range
from drumline.protocol.types import Artifact
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.retry import every
from drumline.storage import artifact_files as files
from drumline.storage.artifact_client import CHUNK_BYTES
from drumline.storage.artifact_files import ArtifactLayout, ArtifactManifest, PartExtent
from drumline.system import encryption

log = logging.getLogger(__name__)

SCRUB_INTERVAL_S = 30.0
SCRUB_BYTES_PER_S = 5e6
CHECKED_FIRST_BYTES = 256 * 2**20  # Before the node joins. The rest are checked right after.
FIRST_RECHECK_S, LONGEST_RECHECK_S = 0.5, 10.0
READER_SILENCE_S, KEPT_FOR_READERS = 3.0, 2
SMALL_PARTS_AT_ONCE = 16
SPARED_SHARE, MOST_SPARED_BYTES = 0.05, 8 * 2**30  # Of the disk, which even a few kept rows leave free.

writing = CountedWork()

# Yields a part's bytes, unchecked. Each chunk lasts until the next is asked for.
Source = Callable[[], AsyncIterator[bytes | memoryview]]


@dataclass(eq=False)
class _HeldArtifact:
    layout: ArtifactLayout
    revision: int | None = None
    read_until: float = 0


class CheckpointStore:
    """Owns the checkpoint folder. It holds an artifact only once all of it is fsynced, and reports damage."""

    def __init__(
        self,
        folder: Path,
        read_object: Callable[[Range, memoryview], Awaitable[None]],
        pool: ConnectionPool,
        report_lost: Callable[[Artifact], None],
        report_found: Callable[[Artifact], None],
    ) -> None:
        self._folder, self._pool, self._tokens = folder, pool, encryption.tokens()
        self._read_object, self._report_lost, self._report_found = read_object, report_lost, report_found
        self._held: dict[Artifact, _HeldArtifact] = {}
        self._doubted: dict[Artifact, _HeldArtifact] = {}
        self._unknown: dict[Path, int | None] = {}  # As `files.Scan` has them.
        self._identified: dict[Artifact, Path] = {}  # Those of them whose labels say what they are.
        self._unchecked: set[Artifact] = set()  # Held, and not read since the node began.
        # The leader asks for all at once. Checkpoints must not wait for kept rows, which may take hours.
        self._first_checks = {False: asyncio.Lock(), True: asyncio.Lock()}
        self._arriving_bytes = 0  # Of kept rows.
        self.on_checkpoint: Callable[[int, bool], None] = lambda size, is_refused: None
        self._has_doubts = asyncio.Event()
        self._users: Counter[Path] = Counter()  # Of each file: held or doubted artifacts, and new ones.
        self._naming = asyncio.Lock()  # Orders renames and deletions, which run on several threads.
        self._draft_numbers = itertools.count()
        self._repairs: dict[Artifact, tuple[Repair, asyncio.Task[None]]] = {}
        self._tasks = BackgroundTasks()

    @property
    def copied_bytes(self) -> dict[str, int]:
        """By owner, of its last copy that is under way."""
        return {artifact.owner: repair.copied_bytes for artifact, (repair, _) in self._repairs.items()}

    def work_done(self) -> int:
        """It rises while the disk takes writes. A hung one may still answer reads, from the page cache."""
        return writing.done

    @property
    def copies(self) -> list[HeldCopy]:
        return [
            HeldCopy(each, held.revision, each not in self._unchecked) for each, held in self._held.items()
        ]

    @property
    def doubted(self) -> list[Artifact]:
        return [*self._doubted, *self._identified]

    def load(self) -> None:
        """On the loop: nothing else runs yet, and an idle node needs no thread."""
        left = CHECKED_FIRST_BYTES

        def passes(layout: ArtifactLayout) -> bool:
            nonlocal left
            if layout.size > left or is_kept(layout.artifact):
                self._unchecked.add(layout.artifact)
                return files.is_complete(layout)
            left -= layout.size
            return files.is_intact(layout)

        found = files.scan(self._folder, self._tokens, passes=passes)
        if found.leftovers:
            log.warning("removing %d unfinished files from %s", len(found.leftovers), self._folder)
            files.remove(found.leftovers)
        for kept, scanned in (self._held, found.intact), (self._doubted, found.doubted):
            for layout, revision in scanned:
                kept[layout.artifact] = _HeldArtifact(layout, revision)
                self._users.update(layout.files)
                files.label(layout)  # 0.4.0 wrote none, and a power cut may have emptied it.
        self._unknown = found.unknown
        self._identified = {each: path for path in found.unknown if (each := files.identify(path))}
        for path in [*self._unknown, *(each.layout.path for each in found.doubted)]:
            log.error("%s is damaged or cannot be read. It is kept, and checked again", path)
            self._has_doubts.set()

    def list_parts(self, artifact: Artifact) -> list[ArtifactPart]:
        return [
            ArtifactPart(digest, extent.size) for digest, extent in self._find(artifact).layout.parts.items()
        ]

    async def hold(
        self, artifact: Artifact, parts: Sequence[ArtifactPart], offer: Offer | None = None
    ) -> None:
        """Return once all of the artifact is fsynced here."""
        sources: dict[str, list[Source]] = {part.digest: [] for part in parts}
        for part in parts:
            if part.inline is not None:
                sources[part.digest].append(partial(_given, part.inline))
            sources[part.digest] += [partial(self._from_store, *where, part.size) for where in part.objects]
            if (writer := part.offer or offer) and not sources[part.digest]:
                sources[part.digest].append(partial(self._from_writer, writer, part))
        await self._store(ArtifactManifest(artifact, {part.digest: part.size for part in parts}), sources)

    async def copy(self, order: CopyArtifact) -> None:
        """An order for a copy that is under way, as after a holder's or a leader's death, joins it."""
        artifact = order.artifact
        if artifact not in self._repairs:
            repair = Repair(self._pool, artifact)
            self._repairs[artifact] = repair, self._tasks.spawn(self._copy(repair), is_awaited=True)
        repair, copying = self._repairs[artifact]
        repair.read_from(order.holders)
        await asyncio.shield(copying)
        await self.note_commit(artifact, order.revision)

    async def _copy(self, repair: Repair) -> None:
        try:
            sizes = {part.digest: part.size for part in await repair.list_parts()}
            sources = {digest: repair.sources(digest) for digest in sizes}
            await self._store(ArtifactManifest(repair.artifact, sizes), sources)
        finally:
            del self._repairs[repair.artifact]

    async def note_commit(self, artifact: Artifact, revision: int) -> None:
        if artifact in self._unchecked:
            await self._check_once(self._find(artifact))
        async with self._naming:
            held = self._find(artifact)
            if artifact in self._unchecked:
                raise DiskError(f"its copy of {artifact.owner} could not be checked")
            if (noted := held.revision) is None or noted < revision:
                with self._disk_errors():
                    await writing(files.note_commit, held.layout, revision)
                held.revision = revision
                if noted is not None:
                    await off_loop(files.remove, [held.layout.commit_note(noted)])

    async def read(self, request: ReadPart) -> bytes:
        artifact, digest, offset, length = request.artifact, request.digest, request.offset, request.length
        held = self._find(artifact)
        if request.keeps:
            held.read_until = time.monotonic() + READER_SILENCE_S
        if (extent := held.layout.parts.get(digest)) is None:
            raise DataLostError(f"{artifact.owner} at step {artifact.step} has no part {digest}")
        try:
            return await off_loop(files.read, extent, offset, length)
        except OSError as error:
            await self._verify(held)
            raise DataLostError(f"its copy cannot be read: {error}") from None

    async def check(self, artifact: Artifact) -> None:
        await self._verify(self._find(artifact))

    async def drop_unsaved(self, first: Artifact, until: Artifact) -> None:
        """On their writer's word that it has not committed these."""
        alike = (each for each in self._held | self._doubted if each.run == until.run)
        await self.drop_unsound([each for each in alike if first.order <= each.order < until.order])

    async def drop_unsound(self, artifacts: Sequence[Artifact]) -> None:
        """Those that are doubted, or have no commit note."""
        unnoted = {artifact for artifact, held in self._held.items() if held.revision is None}
        await self._drop([each for each in artifacts if each in self.doubted or each in unnoted])

    async def prune(self, order: PruneArtifacts) -> None:
        old = order.select([*self._held, *self.doubted])
        now, may_wait = time.monotonic(), order.keep and not order.ended  # A later order will take them.
        read = [each for each in old if may_wait and each in self._held and self._held[each].read_until > now]
        await self._drop([each for each in old if each not in read[:KEPT_FOR_READERS]])

    async def scrub_forever(self) -> None:
        """Find damage while other copies can still replace this one."""
        await asyncio.gather(self._scrub(kept_rows=False), self._scrub(kept_rows=True))

    def _of_kind(self, kept_rows: bool) -> list[_HeldArtifact]:
        return [held for artifact, held in self._held.items() if is_kept(artifact) == kept_rows]

    async def _scrub(self, kept_rows: bool) -> None:
        for held in sorted(self._of_kind(kept_rows), key=lambda each: each.revision or 0, reverse=True):
            await self._check_once(held)
        async for _ in every(SCRUB_INTERVAL_S):
            for held in self._of_kind(kept_rows):
                await asyncio.sleep(held.layout.size / SCRUB_BYTES_PER_S)
                await self._verify(held)

    async def recheck_forever(self) -> None:
        """Offer again the copies that were only unreadable for a while."""
        while await self._has_doubts.wait():
            self._has_doubts.clear()
            pause_s = FIRST_RECHECK_S
            while (self._doubted or self._unknown) and not self._has_doubts.is_set():
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, LONGEST_RECHECK_S)
                with contextlib.suppress(OSError, Error):
                    await self._recheck()

    async def _recheck(self) -> None:
        for path, revision in list(self._unknown.items()):
            async with self._naming:
                if path in self._unknown and (
                    layout := await off_loop(files.read_layout, path, self._tokens)
                ):
                    del self._unknown[path]
                    self._identified.pop(layout.artifact, None)
                    self._doubted[layout.artifact] = _HeldArtifact(layout, revision)
                    self._users.update(layout.files)
        for artifact, held in list(self._doubted.items()):
            if await off_loop(files.is_intact, held.layout):
                async with self._naming:
                    if self._doubted.get(artifact) is held:
                        log.warning("the copy of %s is intact after all", artifact)
                        self._held[artifact] = self._doubted.pop(artifact)
                        self._report_found(artifact)

    def _find(self, artifact: Artifact) -> _HeldArtifact:
        if artifact not in self._held:
            raise DataLostError(f"it holds no copy of {artifact.owner} at step {artifact.step}")
        return self._held[artifact]

    def _is_held(self, held: _HeldArtifact) -> bool:
        return self._held.get(held.layout.artifact) is held

    async def _check_once(self, held: _HeldArtifact) -> None:
        async with self._first_checks[is_kept(held.layout.artifact)]:
            if held.layout.artifact in self._unchecked:
                await self._verify(held)

    async def _verify(self, held: _HeldArtifact) -> None:
        try:
            if self._is_held(held) and not await off_loop(files.is_intact, held.layout):
                self._doubt(held)
            self._unchecked.discard(held.layout.artifact)
        except OSError as error:
            log.warning("could not check %s: %s", held.layout.path, error)

    def _doubt(self, held: _HeldArtifact) -> None:
        if self._is_held(held):
            artifact = held.layout.artifact
            log.error("the copy of %s is damaged or cannot be read. It is kept, and checked again", artifact)
            self._doubted[artifact] = self._held.pop(artifact)
            self._has_doubts.set()
            self._report_lost(artifact)

    async def _drop(self, artifacts: list[Artifact]) -> None:
        unknown = {each: self._identified.pop(each) for each in set(artifacts) if each in self._identified}
        known = set(artifacts) - unknown.keys()
        dropped = [(self._held if each in self._held else self._doubted).pop(each) for each in known]
        released = [path for held in dropped for path in held.layout.files]
        async with self._naming:
            notes = [
                held.layout.commit_note(held.revision)
                for held in dropped
                if held.revision is not None and held.layout.artifact not in self._held
            ]
            await self._release(released, also_remove=notes)
            for path in unknown.values():
                if path in self._unknown:
                    revision = self._unknown.pop(path)
                    notes = [] if revision is None else [files.commit_note_of(path, revision)]
                    await off_loop(files.remove, [path, *notes, files.label_of(path)])
                    await self._remove_spare_parts()

    async def _remove_spare_parts(self) -> None:
        if not self._unknown:  # Any part may belong to such a bundle.
            await off_loop(files.remove_parts, self._folder, self._users)

    async def _release(self, released: Sequence[Path], also_remove: Sequence[Path]) -> None:
        self._users -= Counter(released)
        if unused := [*(path for path in released if path not in self._users), *also_remove]:
            await off_loop(files.remove, unused)

    async def _store(self, manifest: ArtifactManifest, sources: Mapping[str, Iterable[Source]]) -> None:
        if held := self._held.get(manifest.artifact):
            await self._verify(held)
            if self._is_held(held):
                return
        if manifest.artifact.root not in manifest.sizes:
            raise Error(f"the parts of {manifest.artifact.owner} do not include its root")
        layout = files.lay_out(self._folder, manifest, self._tokens[0])
        drafts: dict[Path, Path] = {}  # By final name.
        async with self._naming:  # A deletion that is under way must not take a part that is then reused.
            self._users.update(layout.files)
        is_published = False
        try:
            with self._disk_errors():
                async with self._room_for(layout):
                    await self._write_drafts(layout, sources, drafts)
                    await writing(files.sync_all, drafts.values())
                async with self._naming:
                    if layout.artifact not in self._held:  # A repeat of the request may have overtaken this.
                        await writing(files.publish, layout, drafts)
                        revision = self._unknown.pop(layout.path, None)
                        self._identified.pop(layout.artifact, None)
                        if replaced := self._doubted.pop(layout.artifact, None):
                            revision = replaced.revision
                            self._users -= Counter(replaced.layout.files)
                        self._held[layout.artifact], is_published = _HeldArtifact(layout, revision), True
        finally:
            if not is_published:
                async with self._naming:
                    await self._release(list(layout.files), also_remove=list(drafts.values()))

    @contextlib.asynccontextmanager
    async def _room_for(self, layout: ArtifactLayout) -> AsyncIterator[None]:
        """Kept rows leave as much of the disk free as they take, for checkpoints and for jobs that spill."""
        size = layout.size if is_kept(layout.artifact) else 0
        self._arriving_bytes += size
        is_refused = False
        try:
            if size:
                disk = await off_loop(shutil.disk_usage, self._folder)
                taken = self._arriving_bytes + sum(each.layout.size for each in self._of_kind(kept_rows=True))
                spared = max(taken, min(int(disk.total * SPARED_SHARE), MOST_SPARED_BYTES))
                if disk.free - self._arriving_bytes < spared:
                    raise OutOfSpaceError(
                        f"{self._folder} has {disk.free:,} bytes free, and must leave {spared:,} for "
                        "checkpoints and running jobs. `drumline kept delete` makes room"
                    )
            yield
        except OSError as error:
            is_refused = error.errno == errno.ENOSPC
            raise
        finally:
            self._arriving_bytes -= size
            if not is_kept(layout.artifact):
                self.on_checkpoint(layout.size, is_refused)

    async def _write_drafts(
        self, layout: ArtifactLayout, sources: Mapping[str, Iterable[Source]], drafts: dict[Path, Path]
    ) -> None:
        async def write_part(digest: str) -> None:
            extent = layout.parts[digest]
            candidates = itertools.chain(self._older_copies(digest, extent.path), sources[digest])
            await _write_checked(extent._replace(path=drafts[extent.path]), digest, candidates)

        drafts[layout.path] = self._new_draft()
        await writing(files.write, drafts[layout.path], 0, layout.header)
        small = [digest for digest, extent in layout.parts.items() if extent.path == layout.path]
        for start in range(0, len(small), SMALL_PARTS_AT_ONCE):
            writes = map(write_part, small[start : start + SMALL_PARTS_AT_ONCE])
            for outcome in await asyncio.gather(*writes, return_exceptions=True):
                if outcome:
                    raise outcome
        for digest, extent in layout.parts.items():  # One at a time, to bound memory.
            if extent.path != layout.path and not await off_loop(files.matches, extent, digest):
                drafts[extent.path] = self._new_draft()
                await write_part(digest)

    def _new_draft(self) -> Path:
        return self._folder / f"{next(self._draft_numbers)}.draft"

    def _older_copies(self, digest: str, path: Path) -> list[Source]:
        """A part's copies in other files. A large one has those only from before a change of key."""
        layouts = (held.layout for held in self._held.values())
        extents = (layout.parts[digest] for layout in layouts if digest in layout.parts)
        return [partial(_from_disk, extent) for extent in extents if extent.path != path]

    async def _from_store(self, address: str, name: str, size: int) -> AsyncIterator[memoryview]:
        buffer = memoryview(bytearray(min(size, CHUNK_BYTES)))
        for offset in range(0, size, CHUNK_BYTES):
            chunk = buffer[: size - offset]
            await self._read_object(Range(address, name, offset, len(chunk)), chunk)
            yield chunk

    async def _from_writer(self, offer: Offer, part: ArtifactPart) -> AsyncIterator[bytes]:
        for offset in range(0, part.size, CHUNK_BYTES):
            request = ReadOffered(offer.topic, part.digest, offset, CHUNK_BYTES)
            yield await self._pool.ask(offer.address, request, COPY_SILENCE_S)

    @contextlib.contextmanager
    def _disk_errors(self) -> Iterator[None]:
        try:
            yield
        except Error:
            raise
        except OSError as error:
            full = error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
            raise (OutOfSpaceError if full else DiskError)(
                f"cannot write to {self._folder}: {error.strerror}"
            ) from None


async def _given(data: bytes) -> AsyncIterator[bytes]:
    yield data


async def _from_disk(extent: PartExtent) -> AsyncIterator[bytes]:
    try:
        for offset in range(0, extent.size, CHUNK_BYTES):
            yield await off_loop(files.read, extent, offset, CHUNK_BYTES)
    except OSError as error:
        raise DataLostError(str(error)) from None


async def _write_checked(target: PartExtent, digest: str, sources: Iterable[Source]) -> None:
    """Fill `target` from the first source whose bytes match the digest."""
    problem = "it is not held, and came with no source"
    for source in sources:
        hasher, written, rest = xxhash.xxh3_128(), 0, b""  # The rest waits until it fills a sealed chunk.
        try:
            async for chunk in source():
                if written + len(chunk) > target.size:
                    raise DataLostError("it is longer than stated")
                start, data = written - len(rest), memoryview(rest + chunk if rest else chunk)
                written += len(chunk)
                whole = len(data) - (written % encryption.CHUNK_BYTES if written < target.size else 0)
                await writing(_hash_and_write, hasher, target, start, data[:whole])
                rest = bytes(data[whole:])
        except Error as error:
            problem = str(error)
            continue
        if written == target.size and hasher.hexdigest() == digest:
            return
        problem = "its bytes do not match its digest"
    raise DataLostError(f"part {digest} cannot be stored: {problem}")


def _hash_and_write(
    hasher: xxhash.xxh3_128, target: PartExtent, offset: int, chunk: bytes | memoryview
) -> None:
    hasher.update(chunk)
    files.write_part(target, offset, chunk)
