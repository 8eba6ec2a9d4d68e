import subprocess
import sys

import psutil
import pytest
from msgspec.structs import replace

from drumline.node.folder import Allegiance, read_allegiance
from drumline.protocol.control_messages import Heartbeat, NotLeaderError
from drumline.protocol.node_messages import Assign, HoldArtifact, PruneArtifacts, StartWorker
from drumline.protocol.types import Caller
from drumline.rpc.failure import RemoteError
from drumline.rpc.frames import ConnectionLostError, FencedError
from tests.node.harness import CALLER, artifact_of, until, with_rig


def test_a_node_loads_no_heavy_library():
    source = "import sys, drumline.node.main; print(*{'numpy', 'polars', 'pyarrow'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", source]).strip() == b""


@with_rig
async def test_a_node_does_without_the_compressors_that_its_workers_have(rig):
    node = await rig.start()
    mapped = " ".join(area.path for area in psutil.Process(node.process.pid).memory_maps())
    assert "_lzma" not in mapped and "_bz2" not in mapped
    worker = await node.new_worker()
    assert await worker.run("import bz2, lzma, _hashlib; result = 1") == 1


@with_rig
async def test_workers_carry_on_under_a_new_leader(rig):
    node = await rig.start()
    await until(lambda: node.heard)
    assert replace(
        node.heard[0], spare_memory_bytes=None, free_disk_bytes=None, worker_memory_bytes=None
    ) == Heartbeat(0, 0)
    worker = await node.new_worker()
    registration = await rig.change_leader(node, 2)
    assert (registration.node.incarnation, registration.leases) == (1, [worker.lease])
    assert await worker.run("result = 1") == 1


@with_rig
async def test_a_node_declared_dead_ends_its_workers_and_keeps_its_copies(rig):
    node = await rig.start()
    worker = await node.new_worker()
    artifact, parts = artifact_of(b"root")
    await node.call(HoldArtifact(CALLER, artifact, parts))
    node.declared_dead = True
    assert (await worker.ended).cause == "lease ended"
    await until(lambda: not node.declared_dead and node.joins == len(node.registrations))
    registration = await rig.change_leader(node, 1)
    assert (registration.node.incarnation, registration.leases) == (2, [])
    assert [copy.artifact for copy in registration.copies] == [artifact]


@with_rig
async def test_old_terms_late_versions_and_programs_give_no_orders(rig):
    rig.term = 5
    node = await rig.start()
    await node.assign([lease := node.lease("l1")], version=10)
    await node.assign([], version=9)
    with pytest.raises(FencedError):
        await node.assign([], term=4, version=11)
    with pytest.raises(RemoteError):
        await node.call(Assign(6, 1, [], [], {}))
    assert (await rig.change_leader(node, 5)).leases == [lease]


@pytest.mark.parametrize(
    ("cluster", "term", "complaint"), [("other", 9, "belongs to"), ("cluster-a", 4, "term 5")]
)
@with_rig
async def test_a_controller_with_an_empty_or_old_disk_is_told_and_not_obeyed(rig, cluster, term, complaint):
    rig.term = 5
    node = await rig.start()
    artifact, parts = artifact_of(b"root")
    await node.call(HoldArtifact(None, artifact, parts))
    orders, register = [], node.register

    def register_and_prune(link, request):
        orders.append(link.call(PruneArtifacts(rig.term, artifact.owner, None)))
        return register(link, request)

    rig.cluster, rig.term, node.register = cluster, term, register_and_prune
    node.kill(), node.launch()
    await until(lambda: orders)
    assert (node.registrations[-1].cluster, node.registrations[-1].highest_term) == ("cluster-a", 5)
    with pytest.raises((FencedError, ConnectionLostError)):
        await orders[0]
    await until(lambda: complaint in node.log.read_text())
    rig.cluster, rig.term, node.register = "cluster-a", 6, register
    await until(lambda: '"highest_term":6' in (node.dir / "node.json").read_text())
    assert [copy.artifact for copy in node.registrations[-1].copies] == [artifact]


@with_rig
async def test_the_term_of_a_leader_that_refuses_the_node_is_not_kept(rig):
    def refuse(link, request):
        refused.append(request.highest_term)
        raise NotLeaderError("its disk is old")

    node, refused = await rig.start(), []
    rig.term, node.register = 7, refuse
    node.link.abort()
    await until(lambda: len(refused) > 1)
    assert set(refused) == {1}


@with_rig
async def test_superseded_attempts_and_ended_jobs_are_fenced_and_scratch_goes_with_the_job(rig):
    node = await rig.start()
    await node.new_worker()
    scratch = node.dir / "scratch" / CALLER.job
    scratch.mkdir(parents=True)  # As its workers do, when they need it.
    await node.assign([node.lease("l2")], attempts={CALLER.job: 2})
    with pytest.raises(FencedError, match="superseded"):
        await node.call(StartWorker(CALLER, "l2"))
    with pytest.raises(FencedError, match="superseded"):
        await node.call(HoldArtifact(CALLER, *artifact_of(b"root")))
    await node.assign(attempts={})
    with pytest.raises(FencedError, match="ended"):
        await node.call(HoldArtifact(Caller(CALLER.job, 2), *artifact_of(b"root")))
    await until(lambda: not scratch.exists())


@with_rig
async def test_a_node_that_cannot_run_says_why(rig):
    async def refusal(node, **options):
        process = node.launch(**options)
        assert await until(process.poll) == 1
        return node.log.read_text().splitlines()[-1]

    assert "refused the token" in await refusal(rig.node("n1"), token="another")
    node = await rig.start()
    running = node.process
    assert "another node is running" in await refusal(node)
    node.process = running
    node.kill()
    (node.dir / "node.json").write_text('{"format": 2, "cluster": []}')
    assert "has format 2" in await refusal(node)


@with_rig
async def test_a_damaged_record_does_not_keep_a_node_out(rig):
    node = await rig.start()
    (node.dir / "node.json").write_bytes(b"\xff\x00{")
    await node.restart()
    assert node.registrations[-1].cluster == rig.cluster


@with_rig
async def test_no_flipped_bit_changes_what_a_nodes_record_says(rig):
    node = await rig.start()
    await until(lambda: '"witness":{' in (node.dir / "node.json").read_text())
    node.kill()
    sound = (node.dir / "node.json").read_bytes()
    said, path = read_allegiance(node.dir / "node.json"), rig.folder / "node.json"
    assert said.cluster == rig.cluster
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        assert read_allegiance(path) in (said, Allegiance(1))
