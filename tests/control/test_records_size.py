"""The records are read in bounded pages, and outlast a disk that other files fill."""

import asyncio
import contextlib
import subprocess
from base64 import b64decode, b64encode

import pytest

from drumline.control.records.etcd.client import EtcdClient
from drumline.control.records.sqlite import SqliteRecords


def test_no_page_is_large_though_large_values_follow_many_small_ones():
    stored = {f"p/{folder}/{number:05}": b"" for folder in ("call", "run") for number in range(3000)}
    stored |= {f"p/call/body-{number:03}": bytes(2**18) for number in range(100)}
    sizes = []

    class Client(EtcdClient):
        def __init__(self):
            pass

        async def _post(self, path, body, timeout_s):
            first, end = (b64decode(body[name]).decode() for name in ("key", "range_end"))
            keys = [key for key in sorted(stored) if first <= key < end]
            kvs = [
                {"key": b64encode(key.encode()), "value": b64encode(stored[key])}
                for key in keys[: body["limit"]]
            ]
            sizes.append(sum(len(each["value"]) for each in kvs))
            return {"header": {"revision": 1}, "kvs": kvs, "more": len(keys) > len(kvs)}

    assert asyncio.run(Client().scan("p/", "call/")) == {key[2:]: value for key, value in stored.items()}
    assert max(sizes) < 12 * 2**20 and len(sizes) < 130


def test_a_lone_controller_goes_on_when_other_files_fill_its_disk(tmp_path):
    async def main():
        records = SqliteRecords(tmp_path / "c0")
        await records.campaign()
        with contextlib.suppress(OSError), open(tmp_path / "spills", "wb", 0) as file:
            while file.write(bytes(4096)):
                pass
        term = await asyncio.wait_for(records.campaign(), 30)
        for number in range(2000):
            await term.write({f"event/{number % 500}": bytes(1000)})
        await records.close()

    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=16m", "none", tmp_path], capture_output=True
    ).returncode:
        pytest.skip("needs the right to mount")
    try:
        asyncio.run(main())
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
