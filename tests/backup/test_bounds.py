"""No message, record or turn of the controller grows with a job's size, or with the cluster's age."""

import asyncio
import contextlib

import msgspec
import pytest

from drumline.backup.job_logs import LogFiles
from drumline.backup.places import Folder
from drumline.control.backup import backups, confirmations
from drumline.control.config import ControllerConfig
from drumline.control.jobs import calls
from drumline.control.machine import schema, status
from drumline.control.machine.effects import Reply
from drumline.control.records import open_records
from drumline.control.server import ControllerServer
from drumline.errors import Error
from drumline.protocol import job_log_messages
from drumline.protocol.backup_messages import AwaitBackup, AwaitBackupWork, NextBackupOrder, WriteCopy
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.control_messages import OpenJob, OpenRun
from drumline.protocol.job_log_messages import TakeKey, WriteLog
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.status_messages import GetEvents, GetStatus
from drumline.rpc import frames
from drumline.rpc.auth import Gate
from drumline.rpc.connection import serve
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_job_logs import begin, notes
from tests.formats.test_sealed_backup import Dying, KilledError

KEY = "", "cluster", "a" * 24, "b" * 24


def test_a_log_that_is_written_anew_goes_in_pieces(monkeypatch):
    class Measured(Cluster):
        largest = 0

        def _perform(self, effect):
            if isinstance(effect, Reply):
                self.largest = max(self.largest, len(msgspec.msgpack.encode(effect.value)))
            return super()._perform(effect)

    monkeypatch.setattr(job_log_messages, "PIECE_BYTES", 10_000)
    begin(cluster := Measured(Backup()), *(written := [bytes([number]) * 5000 for number in range(40)]))
    cluster.restart_controller(), cluster.work(), cluster.wait(1)
    assert max(cluster.largest, *map(len, cluster.backup.logs.values())) < 20_000
    assert notes(begin(Cluster(cluster.backup))) == written


def test_the_last_whole_log_counts_wherever_its_writer_is_killed(monkeypatch, tmp_path):
    monkeypatch.setattr(job_log_messages, "PIECE_BYTES", 1)
    old, new = dict.fromkeys("abc", b"old"), dict.fromkeys("abc", b"new")
    found = []
    for last in range(12):
        LogFiles(place := Folder(str(tmp_path / str(last))), b"key").carry_out(
            WriteLog(*KEY, 1, 0, "", {}, old)
        )
        with contextlib.suppress(KilledError):
            LogFiles(Dying(place.url, last), b"key").carry_out(WriteLog(*KEY, 2, 0, "", {}, new))
        found.append(LogFiles(place, b"key").carry_out(TakeKey(*KEY)).records)
    assert found == [old] * 5 + [new] * 7


def test_a_first_log_that_was_cut_short_is_refused(monkeypatch, tmp_path):
    monkeypatch.setattr(job_log_messages, "PIECE_BYTES", 1)
    with pytest.raises(KilledError):
        LogFiles(Dying(tmp_path, 2), b"key").carry_out(
            WriteLog(*KEY, 1, 0, "", {}, dict.fromkeys("ab", b"x"))
        )
    assert (
        "before its log was whole" in LogFiles(Folder(str(tmp_path)), b"key").carry_out(TakeKey(*KEY)).problem
    )


def test_a_job_of_many_pieces_outlasts_a_restart_and_its_cluster(make_cluster, tmp_path):
    old = make_cluster(nodes=2, slots=1, backup=(backup := tmp_path / "backup"))
    night = old.write("""
        import numpy as np, drumline as dl

        @dl.step
        def model():
            return np.random.default_rng().bytes(20 * 2**20)

        @dl.step(repeatable=True)
        def last(model):
            raise RuntimeError(f"planned, with {sum(model)}")
    """)

    def error_on(cluster):
        output = cluster.cli("submit", "--key=night", night, check=False).output
        return output.rpartition("planned, with ")[2].split()[0]

    first = error_on(old)
    old.down(), old.up(), old.down()
    assert error_on(make_cluster(nodes=2, slots=1, backup=backup)) == first and first.isdecimal()


def test_a_job_may_store_only_so_much(monkeypatch):
    monkeypatch.setattr(calls, "MAX_JOB_BYTES", 100_000)
    program = begin(Cluster(Backup()), *[bytes(50_000)] * 2)
    with pytest.raises(Error, match="in all"):
        program.call(NoteCall(program.caller, 2, bytes(50_000)))
    program.call(NoteCall(program.caller, 0, b"freed"))
    program.call(NoteCall(program.caller, 2, bytes(40_000)))


def test_a_reply_that_cannot_be_sent_is_refused(monkeypatch, tmp_path):
    async def main():
        gate = Gate(b"key", "127.0.0.1")
        records = await open_records("c0", str(tmp_path), [], "127.0.0.1", "key")
        server = ControllerServer(ControllerConfig(id="c0", dir=str(tmp_path), address=gate.address), records)
        leading = asyncio.create_task(server.run())
        with (
            contextlib.closing(serve(gate, server.routes)),
            contextlib.closing(LeaderLink([gate.address], b"key")) as link,
        ):
            for number in range(20):
                await link.call(OpenJob(str(number), "job", {}))
            with monkeypatch.context() as patch, pytest.raises(Error, match="over the limit"):
                patch.setattr(frames, "MAX_BODY_BYTES", 2000)
                await asyncio.wait_for(link.call(GetStatus()), 30)
            assert [event.kind for event in await link.call(GetEvents())].count("leader elected") == 1
        leading.cancel()
        await records.close()

    asyncio.run(main())


def sweep(cluster, count, prefix):
    """Its runs have finished, and none is copied."""
    program = cluster.program()
    for index in range(count):
        run = program.call(OpenRun(program.caller, index, f"{prefix}-{index}", 1, 1, {}, False))
        program.admit(run).result(), program.commit(run, 1, final=True).result()
    return program


def copy_all(cluster):
    """Returns the number of listings."""
    for listings in range(1000):
        if not (order := cluster.next_order()):
            return listings
        while order:
            if isinstance(order, WriteCopy):
                cluster.backup.write(order)
            order = cluster.send(NextBackupOrder(None)).result()
    raise AssertionError("the orders never end")


@pytest.fixture
def old_cluster():
    (cluster := Cluster(Backup())).train(1), cluster.work()
    sweep(cluster, 600, "old")
    while len(cluster.backup.copies) < 601:
        copy_all(cluster)
    return cluster


def test_a_sweep_costs_no_more_for_the_runs_before_it(old_cluster, monkeypatch):
    looks, wanted_of = [], backups.wanted_of
    program = sweep(old_cluster, 100, "new")
    waiting = [old_cluster.send(AwaitBackup(program.caller.job, index)) for index in range(100)]
    old_cluster.send(AwaitBackupWork())
    monkeypatch.setattr(backups, "wanted_of", lambda *arguments: looks.append(1) or wanted_of(*arguments))
    old_cluster.wait(0.1)
    assert len(looks) < 100
    assert copy_all(old_cluster) < 4 and all(answer.result() is None for answer in waiting)


def test_a_sync_goes_through_every_name_in_turns(old_cluster, monkeypatch):
    monkeypatch.setattr(confirmations, "NAMES_AT_ONCE", 50)
    del old_cluster.backup.copies["folder0"]
    answer = old_cluster.send(backups.messages.SyncBackup(holds_saves=False))
    while not answer.done:
        assert old_cluster.ticks < 100
        copy_all(old_cluster), old_cluster.wait(0.1)
    assert answer.result() and len(old_cluster.backup.copies) == 601


def test_no_record_grows_with_the_adopted_runs(old_cluster):
    new = Cluster(old_cluster.backup, is_read=False)
    folders = new.next_order().folders
    new.send(backups.messages.AdoptRuns({folder: new.backup.runs[folder] for folder in folders}))
    assert (
        len(schema.load(new.records, schema.RunRecord)) == 601 and max(map(len, new.records.values())) < 2000
    )


def test_a_status_lists_the_newest_runs_and_a_whole_one_takes_turns(old_cluster, monkeypatch):
    monkeypatch.setattr(status, "RUNS_LISTED", 10)
    monkeypatch.setattr(status, "RUNS_PER_TURN", 250)
    old_cluster.restart_controller(), old_cluster.wait(15)
    assert (len((brief := old_cluster.status()).gangs), brief.unlisted_gangs) == (10, 591)
    whole = old_cluster.send(GetStatus(is_whole=True))
    assert not whole.done
    old_cluster.wait(0.2)
    assert [gang.run for gang in whole.result().gangs] == [f"r{number + 1}" for number in range(601)]
