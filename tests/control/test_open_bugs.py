"""Open bugs of the controller, its records and its backup."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from drumline.backup.layout import Backup as BackupFiles
from drumline.backup.places import Folder
from drumline.control.config import ControllerConfig
from drumline.control.machine import schema
from drumline.control.records import open_records
from drumline.control.server import ControllerServer
from drumline.errors import Error
from drumline.node.programs import program_log
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.control_messages import FindCheckpoint, Processor
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.backup.test_job_logs import begin, notes, stage
from tests.control.harness import Bench, FakeNode
from tests.control.test_doubted_records import roll_back, snapshot, train
from tests.control.test_kept_rows import holders, keep_and_end


def open_bug(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@open_bug("nodes that the records never knew cannot be waited for")
def test_old_records_give_no_step_below_a_saved_one_while_its_holders_are_away():
    train(bench := Bench(nodes=3), 10)
    bench.kill("n1"), bench.kill("n2")
    disk = snapshot(bench)
    bench.register("n1"), bench.wait(0.2)
    bench.nodes["n3"] = FakeNode(replace(bench.nodes["n1"].info, id="n3", incarnation=0))
    bench.kill("n0"), bench.register("n3")
    train(bench, 20)
    roll_back(bench, disk, ["n0", "n2"])
    answer = bench.send(FindCheckpoint("nightly"))
    with contextlib.suppress(Error):
        assert not answer.done or answer.result().artifact.step == 20


@open_bug("they may have returned in a history that the records lack")
def test_two_nodes_that_have_just_died_hold_up_no_key_after_a_restart():
    bench = Bench()
    bench.kill("n2"), bench.kill("n3")
    bench.restart_controller(reporting=["n0", "n1"]), bench.wait(10)
    assert bench.submit(key="night").done


@open_bug("nothing steady covers the time between two leaders")
def test_a_clock_that_stays_fast_after_a_restart_deletes_no_kept_rows():
    artifact = keep_and_end(bench := Bench())
    bench.ticks += 10**7
    bench.restart_controller(), bench.wait(610)
    assert holders(bench, artifact)


@open_bug("the gang would not fit otherwise")
def test_a_new_run_never_mixes_kinds_of_processor_unasked():
    bench = Bench(nodes=2, slots=1)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.processor = Processor(id)
        bench.register(id)
    program = bench.program()
    with contextlib.suppress(Error):
        assert not program.admit(program.open_run(2)).result()


@open_bug("logs are read only when their key is submitted", raises=Error)
def test_an_earlier_clusters_unfinished_job_goes_on_after_a_move_of_the_backup():
    begin(lost := Cluster(Backup()), b"a")
    moved = Cluster(lost.backup)
    moved.backup, moved.option = Backup(), "/another"
    moved.restart_controller(), moved.work()
    assert notes(begin(moved)) == [b"a"]


@open_bug("the backup has only named runs", raises=Error)
def test_the_unnamed_model_of_a_finished_step_outlasts_its_cluster():
    run = stage(program := begin(old := Cluster(Backup())), 0, 5, name=None)
    program.call(NoteCall(program.caller, 1, b"trained"))
    begin(new := Cluster(old.backup))
    assert new.answer(new.send(FindCheckpoint(run.id))).artifact.step == 5


@open_bug("without its mark, the backup looks like one of 0.8.0")
def test_a_writer_of_the_backup_cannot_finish_a_key(tmp_path):
    (backup := BackupFiles(Folder(str(tmp_path)), [b"token"])).create(print)
    (tmp_path / "keys/sealed").rename(tmp_path / f"keys/{'a' * 24}-{'b' * 24}")
    assert not backup.checked_listing().keys


@open_bug("a retry on a rebuilt cluster needs the token that sealed its values")
def test_the_recovery_key_does_not_give_the_clusters_token(tmp_path):
    BackupFiles(Folder(str(tmp_path)), [b"token"]).create((keys := []).append)
    (opened := BackupFiles(Folder(str(tmp_path)), keys)).checked_listing()
    assert b"token" not in opened.seal.kept_tokens()


@open_bug("a record is sealed only when it is next written")
def test_plain_records_of_0_7_0_are_sealed_by_the_next_leader(tmp_path):
    async def main():
        records = await open_records("c0", str(tmp_path), [], "127.0.0.1", "key")
        await (await records.campaign()).write(
            dict([schema.dump(schema.EventRecord("e1", 0, "", "", "secret"))])
        )
        server = ControllerServer(
            ControllerConfig(id="c0", dir=str(tmp_path), address="127.0.0.1:1"), records
        )
        leading = asyncio.create_task(server.run())
        while not (server._machine and server._machine._is_announced):
            await asyncio.sleep(0.01)
        leading.cancel()
        stored = await (await records.campaign()).load()
        await records.close()
        return stored

    assert b"secret" not in asyncio.run(main())["event/e1"]


@open_bug("a deleted log looks like one that is empty")
def test_a_reader_is_told_that_a_log_has_made_room_for_newer_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(program_log, "ENDED_JOBS_KEPT", 0)
    program_log.write_whole(old := tmp_path / "j1.0.out", b"its output")
    program_log.begin(new := tmp_path / "j2.0.out", {new})
    assert program_log.read(old, 0).offset or program_log.cut_line(old, 0).data
