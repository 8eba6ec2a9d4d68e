"""POSIX keeps a new name only once its folder is synced. A power cut on ext4, which is kinder, hides this."""

import asyncio
import os
from pathlib import Path

import pytest

from drumline.control.records import open_records
from drumline.control.records.interface import ControllerPeer
from drumline.data.files.written_names import WriteId
from drumline.data.write.output_folder import Folder
from drumline.data.write.publish import Write
from drumline.launch import ports
from drumline.launch.folder import ClusterFolder


@pytest.fixture
def lasts(tmp_path, monkeypatch):
    """Tells whether each folder on the way to a path was synced while it held the next name."""
    synced, fsync = set(), os.fsync

    def note_names(fd):
        if (path := Path(os.readlink(f"/proc/self/fd/{fd}"))).is_dir():
            synced.update(path.iterdir())
        fsync(fd)

    monkeypatch.setattr(os, "fsync", note_names)
    return lambda path: {path, *path.parents} - {tmp_path, *tmp_path.parents} <= synced


def test_a_clusters_token(tmp_path, lasts):
    with (folder := ClusterFolder(tmp_path / "a/b")).locked():
        folder.ensure_token()
    assert lasts(folder.token_file)


def test_a_lone_controllers_folder(tmp_path, lasts):
    async def scenario():
        await (await open_records("c0", tmp_path / "a/c0", [], "127.0.0.1", "token")).close()

    asyncio.run(scenario())
    assert lasts(tmp_path / "a/c0")


def test_an_etcd_members_folder(tmp_path, lasts):
    async def scenario(peers):
        opened = [await open_records(p.id, tmp_path / "a" / p.id, peers, "127.0.0.1", "t") for p in peers]
        try:
            async with asyncio.timeout(60):
                while not (tmp_path / "a/c0/etcd/member/wal").exists():
                    await asyncio.sleep(0.05)
        finally:
            for records in opened:
                await records.close()

    with ports.claim(addresses := ports.choose_addresses(3)):
        asyncio.run(
            scenario([ControllerPeer(f"c{index}", address) for index, address in enumerate(addresses)])
        )
    assert lasts(tmp_path / "a/c0/etcd/member")


def test_written_parquet_files(tmp_path, lasts):
    write = Write(Folder(str(tmp_path / "a/b"), {}), WriteId("tag", 0), False)
    write.begin()
    write.close([], {"x": int})
    write.commit()
    (part,) = tmp_path.glob("a/b/*.parquet")
    assert lasts(part)
