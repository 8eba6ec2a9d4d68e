"""Spills leave the disk's last bytes, and rows that a job can do without leave room for checkpoints."""

import asyncio
import os
import shutil
from types import SimpleNamespace

import pytest

from drumline.node.store.service import StoreService
from drumline.protocol.store_messages import Keep
from drumline.storage import spill_files
from drumline.system import encryption

MIB = 2**20


@pytest.fixture
def disk(monkeypatch):
    disk = SimpleNamespace(f_blocks=320, f_frsize=MIB, f_bavail=100, f_bfree=100)
    monkeypatch.setattr(os, "statvfs", lambda _: disk)
    return disk


def test_a_spill_is_refused_before_the_disk_is_full(disk, tmp_path):
    def spill():
        spill_files.write(str(tmp_path / "file"), encryption.new_key(), 0, [memoryview(bytes(MIB))])

    disk.f_bavail = 11
    spill()
    disk.f_bavail = 10
    with pytest.raises(OSError, match="No space left"):
        spill()


def test_a_refused_checkpoint_has_jobs_make_room_and_leave_it(disk, tmp_path):
    def make_room(job, size):
        asked.append((job, size))
        disk.f_bavail += 10

    async def store_checkpoint():
        store = StoreService(tmp_path, MIB, bytes(32), "127.0.0.1", None, lambda _: None)
        store.shortages.on_refusal, store._space.budget.spilled_bytes = make_room, 100 * MIB
        assert (await store._measure_room()).spare_disk
        store.note_checkpoint(40 * MIB, is_refused=True)
        while shutil.disk_usage(tmp_path).free < 40 * MIB:
            await asyncio.sleep(0.01)
        assert not (await store._measure_room()).spare_disk
        store.close()

    asked, disk.f_bavail = [], 20
    asyncio.run(store_checkpoint())
    assert asked == [(None, 40 * MIB)] * 2


@pytest.mark.parametrize("keep", [None, Keep.RECOVERY])
@pytest.mark.parametrize("written_mib", range(3))
def test_a_read_that_a_full_disk_holds_up_takes_the_first_room_in_memory(disk, tmp_path, written_mib, keep):
    async def fetch(offset, target):
        assert offset == sum(fetched)
        fetched.append(len(target))
        target[:] = data[offset : offset + len(target)]
        disk.f_bavail *= offset < written_mib * MIB

    async def read():
        store = StoreService(tmp_path, 8 * MIB, bytes(32), "127.0.0.1", None, lambda _: None)
        space = store._space
        earlier = await space.reserve(7 * MIB, None)
        extent = await space.fill(len(data), keep, fetch, on_full=lambda _: space.unpin(earlier))
        assert space.read(extent, 0, len(data)) == data
        space.unpin(extent)
        assert store.stored_bytes == store.spilled_bytes == 0
        store.close()

    data, fetched = os.urandom(2 * MIB + 77), []
    asyncio.run(read())
