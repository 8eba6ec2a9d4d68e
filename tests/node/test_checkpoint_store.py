import asyncio
import errno
import random
import resource
import signal
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from drumline.errors import ClusterUnavailableError, DataLostError, Error, OutOfSpaceError
from drumline.node import checkpoint_store as vault
from drumline.protocol.control_messages import CopyLost, HeldCopy
from drumline.protocol.node_messages import (
    ArtifactPart,
    CopyArtifact,
    DropCopies,
    HoldArtifact,
    NoteCommit,
    PruneArtifacts,
    ReadPart,
    UnnotedCopies,
)
from drumline.protocol.store_messages import Keep
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from drumline.rpc.frames import FencedError
from drumline.storage import artifact_files
from drumline.storage.artifact_client import (
    CHUNK_BYTES,
    digest_of,
    read_part,
    read_part_blocking,
    store_artifact,
)
from drumline.storage.object_client import Store
from drumline.system.encryption import stored_size
from drumline.training.checkpoints.offer import OfferedRecords
from tests.node.harness import CALLER, KEY, artifact_of, until, with_rig

LARGE = random.Random(0).randbytes(2 * CHUNK_BYTES)


def files_of(node, pattern="*"):
    return sorted((node.dir / "vault").glob(pattern))


def flip(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


async def hold(node, *contents, **place):
    artifact, parts = artifact_of(*contents, **place)
    await node.call(HoldArtifact(CALLER, artifact, parts))
    return artifact


async def read(node, artifact, content):
    return await read_part(node.rig.pool, [node.info], artifact, digest_of(content))


@with_rig
async def test_artifacts_and_commit_notes_survive_a_crash(rig):
    node = await rig.start()
    saved, unnoted = await hold(node, b"root", b"", LARGE), await hold(node, b"next", step=2)
    for revision in (7, 9, 8):
        await node.link.call(NoteCommit(1, saved, revision))
    with pytest.raises(DataLostError):
        await node.link.call(NoteCommit(1, artifact_of(b"never held")[0], 10))
    (node.dir / "vault" / "0.draft").write_bytes(b"torn")
    assert await node.restart() == {saved: 9, unnoted: None}
    assert not files_of(node, "*.draft")
    for content in (b"root", b"", LARGE):
        assert await read(node, saved, content) == content
        assert read_part_blocking(KEY, [node.info], saved, digest_of(content)) == content


@with_rig
async def test_a_repeated_part_is_stored_once_and_lasts_as_long_as_its_last_artifact(rig):
    node = await rig.start()
    first = await hold(node, b"one", b"small", LARGE, LARGE)
    await node.link.call(NoteCommit(1, first, 1))
    second, parts = artifact_of(b"two", step=2)
    parts += [ArtifactPart(digest_of(content), len(content)) for content in (b"small", LARGE)]
    await asyncio.gather(*(node.call(HoldArtifact(CALLER, second, parts)) for _ in range(3)))
    assert sum(path.stat().st_size for path in files_of(node)) < stored_size(len(LARGE)) + 2000
    await node.link.call(PruneArtifacts(1, "r1", second))
    assert len(files_of(node)) == 3
    assert [await read(node, second, content) for content in (b"small", LARGE)] == [b"small", LARGE]
    await node.link.call(PruneArtifacts(1, "r1", None))
    assert files_of(node) == []


@with_rig
async def test_an_offered_part_is_fetched_whenever_the_holder_has_no_intact_copy(rig):
    class CountedRecords(OfferedRecords):
        sent = 0

        def _read(self, connection, request):
            self.sent += len(chunk := super()._read(connection, request))
            return chunk

    node, server = await rig.start(), serve(Gate(KEY, "127.0.0.1"), routes := Routes())
    records = CountedRecords(routes, server.address)
    records.replace({"data": [LARGE]})

    async def sent_for(step):
        (artifact, root), records.sent = artifact_of(b"%d" % step, step=step), 0
        parts = [*root, ArtifactPart(digest_of(LARGE), len(LARGE))]
        await node.call(HoldArtifact(CALLER, artifact, parts, records.offer))
        await node.link.call(PruneArtifacts(1, "r1", artifact, ended=True))
        assert await read(node, artifact, LARGE) == LARGE
        return records.sent

    assert [await sent_for(1), await sent_for(2)] == [len(LARGE), 0]
    flip(files_of(node, "*.part")[0], 5)
    assert await sent_for(3) == len(LARGE)
    await node.link.call(PruneArtifacts(1, "r1", None))
    assert await sent_for(4) == len(LARGE)
    await node.link.call(PruneArtifacts(1, "r1", None))
    records.close()
    with pytest.raises(DataLostError):
        await sent_for(5)
    assert files_of(node) == []
    server.close()


@with_rig
async def test_pruning_spares_what_might_yet_be_committed_until_its_run_ends(rig):
    node = await rig.start()
    _, kept, newer = [await hold(node, b"%d" % step, step=step) for step in (1, 2, 3)]
    other = await hold(node, b"other", owner="../r2")
    await node.link.call(PruneArtifacts(1, "r1", kept))
    assert set(await node.restart()) == {kept, newer, other}
    await node.link.call(PruneArtifacts(1, "r1", kept, ended=True))
    assert set(await node.restart()) == {kept, other}


@with_rig
async def test_a_checkpoint_that_is_being_read_outlasts_newer_ones_but_not_its_run(rig):
    node = await rig.start()
    first = await hold(node, b"1", LARGE)
    for step in 2, 3, 4:
        last = await hold(node, b"%d" % step, step=step)  # First, since a slow disk could outlast the read.
        assert await read(node, first, LARGE) == LARGE
        await node.link.call(PruneArtifacts(1, "r1", last))
    assert len(files_of(node, "*.bundle")) == 2
    await node.link.call(PruneArtifacts(1, "r1", last, ended=True))
    assert len(files_of(node)) == 2


@with_rig
async def test_a_copy_that_stays_unnoted_is_reported(rig):
    node = await rig.start()
    await node.link.call(NoteCommit(1, await hold(node, b"saved"), 1))
    await node.hears(UnnotedCopies([await hold(node, b"abandoned", step=2)]))


@with_rig
async def test_parts_come_from_any_store_that_has_the_right_bytes(rig):
    source, holder = await rig.start("n0"), await rig.start("n1")
    store = Store(source.info, KEY, CALLER)
    store.put("j1/parts/wrong", [LARGE[::-1]], Keep.VALUE)
    store.put("j1/parts/right", [LARGE], Keep.VALUE)
    places = [(store.address, f"j1/parts/{key}") for key in ("missing", "wrong", "right")]
    artifact, root = artifact_of(b"root")
    with pytest.raises(DataLostError, match="do not match"):
        await holder.call(
            HoldArtifact(
                CALLER, artifact, [*root, ArtifactPart(digest_of(LARGE), len(LARGE), None, places[:2])]
            )
        )
    assert files_of(holder) == []
    await holder.call(
        HoldArtifact(CALLER, artifact, [*root, ArtifactPart(digest_of(LARGE), len(LARGE), None, places)])
    )
    store.close()
    assert await read(holder, artifact, LARGE) == LARGE


@pytest.mark.parametrize(
    ("pattern", "offset"),
    [("*.bundle", 0), ("*.bundle", 8), ("*.bundle", 15), ("*.bundle", 70), ("*.bundle", -1), ("*.part", 5)],
)
@with_rig
async def test_a_damaged_copy_is_kept_but_not_offered_until_it_is_replaced(rig, pattern, offset):
    node = await rig.start()
    await node.link.call(NoteCommit(1, artifact := await hold(node, b"root", LARGE), 1))
    flip(files_of(node, pattern)[0], offset)
    assert await node.restart() == {}
    assert len(files_of(node)) == 4
    await hold(node, b"root", LARGE)
    assert await read(node, artifact, LARGE) == LARGE
    await node.link.call(PruneArtifacts(1, "r1", None))
    assert files_of(node) == []


@with_rig
async def test_a_damaged_copy_goes_on_the_controllers_word_and_a_sound_one_stays(rig):
    node = await rig.start()
    await node.link.call(NoteCommit(1, damaged := await hold(node, b"root", LARGE), 1))
    await node.link.call(NoteCommit(1, sound := await hold(node, b"other", owner="r2"), 1))
    flip(files_of(node, "*.part")[0], 0)
    await node.restart()
    await node.link.call(DropCopies(1, [damaged, sound]))
    assert len(files_of(node)) == 3
    assert await read(node, sound, b"other") == b"other"


@with_rig
async def test_a_new_try_replaces_those_that_were_not_committed(rig):
    node = await rig.start()
    recorded, *failed = [await hold(node, b"%d" % step, step=step) for step in (1, 2, 3)]
    other = await hold(node, b"other", owner="r2", step=3)
    artifact, parts = artifact_of(b"4", step=4)
    await node.call(HoldArtifact(CALLER, artifact, parts, None, failed[0]))
    assert set(await node.restart()) == {recorded, other, artifact}


@with_rig
async def test_damage_found_by_a_copy_is_reported_and_another_holder_is_used(rig):
    damaged, intact, third = [await rig.start(f"n{i}") for i in range(3)]
    for node in (damaged, intact):
        artifact = await hold(node, b"root", LARGE)
    flip(files_of(damaged, "*.part")[0], 0)
    await third.link.call(CopyArtifact(1, artifact, 4, [damaged.info, intact.info]))
    await damaged.hears(CopyLost(artifact))
    with pytest.raises(DataLostError, match="n0"):
        await read(damaged, artifact, LARGE)
    assert await third.restart() == {artifact: 4}
    assert await read(third, artifact, LARGE) == LARGE


@with_rig
async def test_a_damaged_part_is_not_reused_by_the_next_checkpoint(rig):
    node = await rig.start()
    await hold(node, b"one", b"small", LARGE)
    flip(files_of(node, "*.part")[0], 0)
    flip(files_of(node, "*.bundle")[0], -1)
    second = await hold(node, b"two", b"small", LARGE, step=2)
    assert second in await node.restart()


@with_rig
async def test_a_failed_write_is_refused_and_leaves_the_saved_copy(rig):
    node = await rig.start()
    saved = await hold(node, b"one")
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (2**20, 2**20))
    with pytest.raises(OutOfSpaceError):
        await hold(node, b"two", LARGE, step=2)
    assert len(files_of(node)) == 2
    assert await read(node, saved, b"one") == b"one"


@with_rig
async def test_storing_passes_over_dead_and_paused_nodes(rig):
    dead, paused, *healthy = nodes = [await rig.start(f"n{i}") for i in range(4)]
    dead.kill()
    paused.signal_all(signal.SIGSTOP)
    infos, (artifact, parts) = [node.info for node in nodes], artifact_of(b"root")
    assert sorted(await store_artifact(rig.pool, infos, CALLER, artifact, parts, ["n0", "n1"])) == [
        "n2",
        "n3",
    ]
    assert await read_part(rig.pool, infos, artifact, artifact.root) == b"root"
    assert infos[0] not in (dead.info, paused.info)  # The next part is not asked of them first.
    with pytest.raises(ClusterUnavailableError):
        await store_artifact(rig.pool, [dead.info, healthy[0].info], CALLER, artifact, parts)
    await healthy[0].assign(attempts={CALLER.job: 2})
    with pytest.raises(FencedError):
        await store_artifact(rig.pool, [node.info for node in healthy], CALLER, artifact, parts)


@with_rig
async def test_copies_go_to_two_hosts_where_there_are_two(rig):
    *near, far = [await rig.start(f"n{i}") for i in range(3)]
    infos = [*(node.info for node in near), msgspec.structs.replace(far.info, host="far")]
    artifact, parts = artifact_of(b"root")
    assert "n2" in await store_artifact(rig.pool, infos, CALLER, artifact, parts, ["n0", "n1"])
    far.kill()
    with pytest.raises(ClusterUnavailableError):
        await store_artifact(rig.pool, infos, CALLER, artifact, parts)


def open_vault(rig, lost):
    opened = vault.CheckpointStore(rig.folder / "vault", None, rig.pool, lost.append, lambda _: lost.clear())
    opened.load()
    return opened


@pytest.mark.parametrize("at_start", [False, True])
@with_rig
async def test_a_copy_that_was_unreadable_for_a_while_is_offered_again(rig, monkeypatch, at_start):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    held, (artifact, parts) = open_vault(rig, lost := []), artifact_of(b"root", LARGE)
    await held.hold(artifact, parts)
    await held.note_commit(artifact, 3)
    with monkeypatch.context() as fault:
        fault.setattr(Path, "open", fail)
        if at_start:
            held = open_vault(rig, lost)
        else:
            await held.check(artifact)
        assert held.copies == [] and lost == ([] if at_start else [artifact])
    rechecking = asyncio.create_task(held.recheck_forever())
    assert await until(lambda: held.copies) == [HeldCopy(artifact, 3)]
    assert not lost
    rechecking.cancel()


@with_rig
async def test_the_scrub_finds_damage_that_nobody_reads(rig, monkeypatch):
    monkeypatch.setattr(vault, "SCRUB_INTERVAL_S", 0.01)
    held = open_vault(rig, lost := [])
    (damaged, parts), (intact, others) = artifact_of(b"one"), artifact_of(b"two", step=2)
    await held.hold(damaged, parts)
    flip(next((rig.folder / "vault").glob("*.bundle")), -1)
    await held.hold(intact, others)
    scrub = asyncio.create_task(held.scrub_forever())
    assert await until(lambda: lost) == [damaged]
    assert held.copies == [HeldCopy(intact, None)]
    scrub.cancel()


@with_rig
async def test_files_are_synced_before_they_are_named_and_the_folder_after(rig, monkeypatch):
    held, folder, synced = open_vault(rig, []), rig.folder / "vault", []
    monkeypatch.setattr(
        artifact_files,
        "sync",
        lambda path: synced.append((path.suffix, {p.suffix for p in folder.iterdir()})),
    )
    await held.hold(*artifact_of(b"root", *(b"rank %d" % rank for rank in range(64)), LARGE))
    assert synced == [(".draft", {".draft"}), (".draft", {".draft"}), ("", {".bundle", ".part"})]


@with_rig
async def test_an_unknown_format_is_refused_and_left_alone(rig, monkeypatch):
    with monkeypatch.context() as newer:
        newer.setattr(artifact_files, "FORMAT", 3)
        await open_vault(rig, []).hold(*artifact_of(b"root"))
    with pytest.raises(Error, match="has format 3"):
        open_vault(rig, [])
    assert len(list((rig.folder / "vault").iterdir())) == 2


@with_rig
async def test_a_bundle_whose_manifest_is_damaged_goes_with_its_run(rig):
    artifact, parts = artifact_of(b"root", LARGE)
    await (vault := open_vault(rig, [])).hold(artifact, parts)
    await vault.note_commit(artifact, 5)
    flip(next((rig.folder / "vault").glob("*.bundle")), 70)
    vault = open_vault(rig, [])
    await vault.prune(PruneArtifacts(1, "r2", None))
    assert vault.doubted == [artifact] and len(list((rig.folder / "vault").iterdir())) == 4
    await vault.prune(PruneArtifacts(1, "r1", None))
    assert not list((rig.folder / "vault").iterdir())


@with_rig
async def test_a_bundle_that_was_never_committed_goes_with_its_run_though_its_manifest_is_damaged(rig):
    await open_vault(rig, []).hold(*artifact_of(b"root", LARGE))
    flip(next((rig.folder / "vault").glob("*.bundle")), 70)
    await open_vault(rig, []).prune(PruneArtifacts(1, "r1", None))
    assert not list((rig.folder / "vault").iterdir())


@with_rig
async def test_another_token_deletes_nothing_and_with_the_old_one_the_parts_are_sealed_anew(rig, monkeypatch):
    def stored():
        return {path: path.read_bytes() for path in (rig.folder / "vault").iterdir()}

    monkeypatch.setenv("DRUMLINE_TOKEN", "the first")
    first, parts = artifact_of(b"a small secret", LARGE)
    await open_vault(rig, []).hold(first, parts)
    before = stored()
    shown = b"".join([*before.values(), *(path.name.encode() for path in before)])
    assert not [each for each in (b"secret", LARGE[:16], digest_of(LARGE).encode()) if each in shown]
    monkeypatch.setenv("DRUMLINE_TOKEN", "the second")
    with pytest.raises(Error, match="sealed under another token"):
        open_vault(rig, [])
    assert stored() == before

    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", "the first")
    second, parts = artifact_of(b"next", step=2)
    await (held := open_vault(rig, [])).hold(second, [*parts, ArtifactPart(digest_of(LARGE), len(LARGE))])
    await held.prune(PruneArtifacts(1, "r1", second, ended=True))
    monkeypatch.delenv("DRUMLINE_OLD_TOKEN")
    assert await open_vault(rig, []).read(ReadPart(second, digest_of(LARGE), 0, len(LARGE))) == LARGE


def test_copies_beyond_the_first_bytes_are_offered_at_once_and_checked_after(tmp_path, monkeypatch):
    async def scenario():
        lost = []

        def started():
            store = vault.CheckpointStore(tmp_path, None, None, lost.append, None)
            store.load()
            return store

        store, made = started(), [artifact_of(LARGE[step:], step=step) for step in range(4)]
        for artifact, parts in made:
            await store.hold(artifact, parts)
        sound, rotten, unnoted, short = (artifact for artifact, _ in made)
        paths = {each: next(iter(held.layout.parts.values())).path for each, held in store._held.items()}
        flip(paths[rotten], 100), flip(paths[unnoted], 100), paths[short].write_bytes(b"x")
        monkeypatch.setattr(vault, "CHECKED_FIRST_BYTES", 0)
        store = started()
        assert {copy.artifact for copy in store.copies} == {sound, rotten, unnoted}
        assert not any(copy.is_checked for copy in store.copies)
        with pytest.raises(DataLostError):
            await store.note_commit(unnoted, 1)
        scrubbing = asyncio.create_task(store.scrub_forever())
        await until(lambda: lost == [unnoted, rotten])
        await until(lambda: store.copies == [HeldCopy(sound, None, is_checked=True)])
        scrubbing.cancel()

    monkeypatch.setenv("DRUMLINE_TOKEN", KEY.decode())
    asyncio.run(scenario())


@with_rig
async def test_kept_rows_leave_as_much_room_as_they_take(rig, monkeypatch):
    disk = SimpleNamespace(total=10 * len(LARGE), free=2.5 * len(LARGE))
    monkeypatch.setattr(vault.shutil, "disk_usage", lambda _: disk)
    store = open_vault(rig, [])
    await store.hold(*artifact_of(LARGE, owner="kept-j1-0-a"))
    with pytest.raises(OutOfSpaceError, match="for checkpoints and running jobs"):
        await store.hold(*artifact_of(LARGE[::-1], owner="kept-j1-0-b"))
    await store.hold(*artifact_of(LARGE[::-1]))
    assert [each.artifact.owner for each in store.copies] == ["kept-j1-0-a", "r1"]


@with_rig
async def test_only_writes_show_that_the_disk_still_answers(rig):
    held, (artifact, parts) = open_vault(rig, []), artifact_of(b"root", LARGE)
    before = held.work_done()
    await held.hold(artifact, parts)
    assert before < (written := held.work_done())
    await held.check(artifact)
    assert held.work_done() == written
