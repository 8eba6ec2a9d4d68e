"""Clusters' disks as each release left them, and putting them back.

`python -m tests.formats.kept sqlite` (or `etcd`, or `job`) adds this release's archive. Earlier ones stay.
"""

import asyncio
import contextlib
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

import drumline as dl
from drumline.control.records.etcd.client import EtcdClient
from drumline.control.records.interface import ControllerPeer
from drumline.rpc.certificates import write_credentials
from tests.support.cluster import Cluster

HERE = Path(__file__).parent
PROGRAM = HERE / "program.py"
CONTROLLERS = {"sqlite": 1, "etcd": 3}
NODES = ["n0", "n1", "n2"]
SIZE = {"nodes": len(NODES), "slots": 2, "memory": "128MB"}
TOKEN = b"made-up-for-the-kept-job"
PROCESSOR = "AuthenticAMD avx fma avx2 avx512f avx512_bf16"
PREFIX, HEAD = "drumline/", "drumline/head"


class EtcdDump(msgspec.Struct):
    """etcd's own files hold its members' ports, so its keys are kept instead."""

    revision: int
    keys: dict[str, bytes]


def _etcd_of(cluster):
    credentials = write_credentials(cluster.work / "tls", cluster.token, ["127.0.0.1"])
    return contextlib.closing(EtcdClient(ControllerPeer("c0", cluster.address.split(",")[0]), credentials))


async def _dump_etcd(etcd):
    keys = await etcd.scan(PREFIX)
    return EtcdDump((await etcd.get(HEAD)).revision, keys)


async def _load_etcd(etcd, dump):
    """Nodes have noted the kept revisions, so write until this etcd has passed them."""
    kept = {PREFIX + key: value for key, value in dump.keys.items()}
    while True:
        head = await etcd.get(HEAD)
        others = dict.fromkeys(PREFIX + key for key in await etcd.scan(PREFIX))
        after = await etcd.change_if(HEAD, head.value, others | kept)
        if after.value == kept[HEAD] and after.revision > dump.revision:
            return


def keep(store, program=PROGRAM, release=dl.__version__):
    with tempfile.TemporaryDirectory() as root, contextlib.closing(Cluster(root)) as cluster:
        up_with_kept_token(cluster, controllers=CONTROLLERS[store])
        program = shutil.copy(program, root)  # The run's record keeps a traceback, with its path.
        assert "stopped after step 20" in cluster.run(Path(program), "fail", check=False).stderr
        cluster.wait_for_status(lambda status: len(status["gangs"][0]["saved_on"]) == 3)
        if store == "etcd":
            with _etcd_of(cluster) as etcd:
                (cluster.dir / "etcd.json").write_bytes(msgspec.json.encode(asyncio.run(_dump_etcd(etcd))))
        cluster.down()
        _archive(cluster, store, release)


def up_with_kept_token(cluster, **options):
    """From 0.6.0 on, secrets are sealed with it."""
    return on_kept_processor(cluster).with_token(TOKEN).up(**SIZE, **options)


def on_kept_processor(cluster):
    """A run resumes only on its own kind. The kept programs' arithmetic has the same bits on any."""
    hook = f"from drumline.system import linux; linux.processor_kind = lambda: {PROCESSOR!r}"
    cluster.env |= {"PYTHONPATH": str(cluster.write(hook, "hook/sitecustomize.py").parent)}
    return cluster


def keep_job():
    with tempfile.TemporaryDirectory() as root, contextlib.closing(Cluster(root)) as cluster:
        up_with_kept_token(cluster)
        (cluster.work / "hold").touch()
        cluster.cli("submit", "--detach", "--key=night", shutil.copy(HERE / "job_program.py", cluster.work))
        cluster.wait_for_status(lambda status: [len(gang["saved_on"]) for gang in status["gangs"]] == [3, 3])
        cluster.down()
        _archive(cluster, "job")


def _archive(cluster, kind, release=dl.__version__):
    patterns = "nodes/*/node.json", "nodes/*/vault/*", "controllers/c0/records.sqlite*", "etcd.json"
    with tarfile.open(HERE / f"{kind}-{release}.tar.gz", "w:gz") as archive:
        for path in sorted(path for pattern in patterns for path in cluster.dir.glob(pattern)):
            archive.add(path, path.relative_to(cluster.dir))


def put_back(store, release, cluster):
    """Replace all that a running cluster knows, and start it again."""
    cluster.wipe(*NODES)
    if store != "etcd":
        cluster.wipe("c0")
    shutil.unpack_archive(HERE / f"{store}-{release}.tar.gz", cluster.dir, filter="data")
    if store == "etcd":
        dump = msgspec.json.decode((cluster.dir / "etcd.json").read_bytes(), type=EtcdDump)
        with _etcd_of(cluster) as etcd:
            asyncio.run(_load_etcd(etcd, dump))
    cluster.down()
    cluster.up()


if __name__ == "__main__":
    keep_job() if sys.argv[1] == "job" else keep(sys.argv[1])
