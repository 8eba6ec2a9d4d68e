"""The fields that 0.6.0 added to the controller's records and `cluster.json`. Never write a fixture again."""

import shutil
from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.control.records.etcd.rejoin import Standing, can_follow
from drumline.control.records.etcd.wal import LogEnd
from drumline.launch.folder import ClusterFolder, Shape
from drumline.protocol.status_messages import GangProgress, RunningTask, SlowStep, SlowSteps, StageProgress
from drumline.protocol.types import Artifact, Caller, NodeInfo

STORED = Path(__file__).with_name("controller-records-2.bin")
RECORDS = [
    schema.JobRecord("j1", "key", "nightly.py", None, release=6),
    schema.RunRecord("r1", "j1", 0, None, 4, 1, {}, None, cause=b"pickle", fewest=2),
    schema.BackupRecord(
        "place", "/backup", 5, needs_listing=True, runs_listed=3, backup_id="0123", has_moved=True
    ),
]
OF_A_HUNG_JOB = [
    schema.JobRecord("j1", "key", "nightly.py", None, started_at=100.0, retried_at=170.0),
    schema.OutputRecord("o1", Caller("j1", 1), 20, b"asking\n"),
    schema.StagesRecord(
        "j1",
        [StageProgress("map", 4, running=1, oldest=[RunningTask([0], "n1", 77, "lease", 38.0, "asking")])],
    ),
    schema.ProgressRecord("r1", GangProgress("r1"), False, time=150.0),
    schema.EventRecord("e1", 160.0, "leader elected", "cluster", "term 2", silent_since=150.0),
]
SLOW_STEPS = [
    SlowSteps(cause, 2, 1.5, [SlowStep(40, 1.25, 1, "n1"), SlowStep(7, 0.5)])
    for cause in ("rows", "work", "snapshot", "move", "late message")
]
OF_A_LARGE_RUN = [
    schema.RunRecord("r1", "j1", 0, None, 4, 1, {}, Artifact("r1", 0, 50, False, "root", 3)),
    schema.ProgressRecord("r1", GangProgress("r1", slow_steps=SLOW_STEPS), False),
]


def test_a_hung_jobs_output_tasks_and_times_open():
    stored = msgspec.msgpack.decode(STORED.with_name("controller-records-2-hung.bin").read_bytes())
    assert [each for record in OF_A_HUNG_JOB for each in schema.load(stored, type(record))] == OF_A_HUNG_JOB


def test_they_open():
    stored = msgspec.msgpack.decode(STORED.read_bytes())["records"]
    assert [each for record in RECORDS for each in schema.load(stored, type(record))] == RECORDS


def test_a_start_without_a_quorum_names_the_logs_that_may_follow_it():
    start = msgspec.msgpack.decode(STORED.read_bytes())["start"]
    for index in 40, 41:
        log = LogEnd(member_id=0xAB, term=3, index=index)
        assert can_follow(Standing(log=log, followed=frozenset()), [start]) == (index == 40)


def test_an_unconfirmed_commit_opens_with_the_one_before_it():
    stored = msgspec.msgpack.decode(STORED.with_name("controller-records-2-unconfirmed.bin").read_bytes())
    [run] = schema.load(stored, schema.RunRecord)
    assert (run.is_unconfirmed, run.withdrawn) == (True, [0])
    assert [(type(each), each.generation, each.step) for each in (run.confirmed, run.saved)] == [
        (Artifact, 0, 10),
        (Artifact, 1, 20),
    ]


def test_a_run_opens_with_its_memory():
    stored = {"run/r1": STORED.with_name("controller-records-2-memory.bin").read_bytes()}
    record = schema.RunRecord("r1", "j1", 0, None, 4, 1, {}, None, memory=2**35)
    assert schema.load(stored, schema.RunRecord) == [record]


def test_a_node_opens_with_its_reach_its_memory_and_its_zone():
    stored = {"node/n0": STORED.with_name("controller-records-2-node.bin").read_bytes()}
    info = NodeInfo("n0", 2, "a:1", "a:2", "boot", 4, 100, worker_bytes=2**36, zone="east")
    record = schema.NodeRecord("n0", info, 1, "/n0", {}, "alive", reach="boot-4026531836-1000")
    assert schema.load(stored, schema.NodeRecord) == [record]


def test_a_run_opens_with_its_volumes_and_its_slow_steps():
    stored = msgspec.msgpack.decode(STORED.with_name("controller-records-2-large-run.bin").read_bytes())
    assert [each for record in OF_A_LARGE_RUN for each in schema.load(stored, type(record))] == OF_A_LARGE_RUN


def test_a_clusters_shape_opens_with_its_zones(tmp_path):
    folder = ClusterFolder(tmp_path)
    shutil.copy(STORED.with_name("cluster-1-zones.json"), folder.shape_file)
    shape = folder.read_shape()
    assert shape == Shape(["127.0.0.1:7450"], 4, 2, 2**27, backup="/backup", zones=3)
    assert list(map(shape.zone_of, shape.node_ids)) == ["z0", "z1", "z2", "z0"]
