"""A keyed job keeps its log in the backup, so that a submit on another cluster is a retry."""

import contextlib
import os

import pytest

from drumline.backup.places import Folder
from drumline.control.backup.failures import PATIENCE_S
from drumline.control.backup.job_logs import HANDOVER_S, MOST_PARTS
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol.backup_messages import NextBackupOrder
from drumline.protocol.call_messages import KeyFinishedError, ListCalls, NoteCall
from drumline.protocol.control_messages import CancelJob, DriverEnded, GetRun, OpenRun
from drumline.protocol.job_log_messages import log_secret
from drumline.rpc.frames import FencedError
from tests.backup.test_confirmations import finish, sync
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.control.test_doubted_records import confirm, listen, roll_back, snapshot


@pytest.fixture
def cluster():
    return Cluster(Backup())


def submit(cluster, **options):
    answer = cluster.submit(key="night", **options)
    cluster.work(), cluster.wait(0.1), cluster.work(), cluster.wait(0.1)
    if not answer.done:
        cluster.wait(HANDOVER_S)
    return cluster.answer(answer)


def begin(cluster, *notes):
    """Another submit of a running job only follows it."""
    submit(cluster)
    program = cluster.submitted(key="night")
    for index, note in enumerate(notes):
        program.call(NoteCall(program.caller, index, note))
    return program


def notes(program):
    return [call.note for call in program.call(ListCalls(program.caller))]


def stage(program, index, step, name="model", final=True):
    program.call(NoteCall(program.caller, index, b"train"))
    run = program.bench.answer(program.send(OpenRun(program.caller, index, name, 1, 1, {}, False)))
    program.admit(run).result(), program.commit(run, step, final=final).result(), program.bench.work()
    return run


def test_each_cluster_goes_on_with_the_next_attempt_and_all_the_notes(cluster):
    written = [b"%d" % number for number in range(MOST_PARTS + 5)]
    begin(cluster, *written)
    for attempt in 1, 2:
        program = begin(Cluster(cluster.backup))
        assert (program.caller.attempt, notes(program)) == (attempt, written)
    assert len(cluster.backup.logs) < 5


def test_a_note_is_confirmed_only_once_the_backup_has_it(cluster):
    program = begin(cluster)
    mounted, cluster.backup = cluster.backup, Backup(is_begun=False)
    refused = program.send(NoteCall(program.caller, 0, b"first"))
    cluster.wait(PATIENCE_S + 1)
    with pytest.raises(ClusterUnavailableError, match="cannot record"):
        refused.result()
    held = program.send(NoteCall(program.caller, 0, b"second"))
    assert not held.done and not cluster.backup.logs
    cluster.backup = mounted
    cluster.wait(31), held.result()
    assert notes(begin(Cluster(mounted))) == [b"second"]


def test_a_job_whose_key_was_taken_notes_no_more_and_its_retry_takes_it_back(cluster):
    first = begin(cluster, b"a")
    second = begin(other := Cluster(cluster.backup), b"a", b"b")
    with pytest.raises(FencedError, match="taken over its key"):
        first.call(NoteCall(first.caller, 1, b"late"))
    second.call(CancelJob(second.caller.job))
    assert notes(third := begin(cluster)) == [b"a", b"b"] and third.caller.attempt == 2
    finish(cluster, "night"), cluster.work()
    assert not cluster.backup.logs
    with pytest.raises(KeyFinishedError):
        begin(other)


def test_a_run_goes_on_under_its_id_and_is_copied_again(cluster):
    run = stage(begin(cluster), 0, 4, final=False)
    program = begin(new := Cluster(cluster.backup))
    assert [(call.run, call.state) for call in program.call(ListCalls(program.caller))] == [(run.id, "open")]
    reopened = new.answer(program.send(OpenRun(program.caller, 0, "model", 1, 1, {}, False)))
    assert reopened.saved.artifact.step == 4 and reopened.saved.holders
    program.admit(run, after=0).result(), program.commit(run, 8, generation=1, final=True).result()
    sync(new)
    assert new.backup.steps() == [(1, 8)]


def test_every_stage_and_the_model_before_them_stay_until_the_job_has_finished(cluster):
    cluster.train(1)
    program = begin(cluster)
    for index in range(3):
        stage(program, index, 10 + index)
    program = begin(new := Cluster(cluster.backup))
    new.work()
    assert [call.state for call in program.call(ListCalls(program.caller))] == ["finished"] * 3
    assert len(new.backup.steps()) == 4 and new.answer(new.send(GetRun("r2"))).saved.holders


def test_they_stay_while_another_cluster_trains_another_name(cluster):
    cluster.train(1)
    program = begin(cluster)
    for index in range(3):
        stage(program, index, 10 + index)
    (other := Cluster(cluster.backup)).train(20, name="other")
    other.work(), sync(other), other.work()
    assert [step for _, step in cluster.backup.steps()] == [1, 10, 11, 12, 20]
    begin(last := Cluster(cluster.backup))
    finish(last, "night"), sync(last), last.work()
    assert [step for _, step in cluster.backup.steps()] == [11, 12, 20]


def test_so_do_the_stages_that_its_children_trained(cluster):
    parent = begin(cluster).caller.job
    for step in 10, 11, 12:
        child = cluster.program()
        opened = child.send(OpenRun(child.caller, 0, "model", 1, 1, {}, False, parent=parent))
        run = cluster.answer(opened)
        child.admit(run).result(), child.commit(run, step, final=True).result(), cluster.work()
    assert [step for _, step in cluster.backup.steps()] == [10, 11, 12]
    assert begin(Cluster(cluster.backup)).caller.attempt == 1


def test_a_stage_that_a_later_model_has_replaced_is_not_trained_again(cluster):
    stage(program := begin(cluster), 0, 1)
    program.call(CancelJob(program.caller.job))
    cluster.train(2), cluster.train(3), cluster.work()
    with pytest.raises(Error, match="r1 of 'model' is no longer in the backup"):
        begin(Cluster(cluster.backup))


def test_no_id_in_a_log_is_given_to_another_run(cluster):
    unnamed = stage(begin(cluster), 0, 1, name=None)
    cluster.wait(0.1)
    assert Cluster(cluster.backup).train(1).id != unnamed.id


def test_a_log_needs_its_token_and_its_program(cluster):
    first = begin(cluster, b"a secret")
    assert not any(b"a secret" in data for data in cluster.backup.logs.values())
    (new := Cluster(cluster.backup)).token = b"another"
    with pytest.raises(Error, match="DRUMLINE_OLD_TOKEN"):
        begin(new)
    with pytest.raises(Error, match="series or arguments"):
        new.answer(new.submit(["tuesday"], key="night", old_secret=log_secret(cluster.token)))
    first.call(NoteCall(first.caller, 1, b"it goes on"))
    submit(new, old_secret=log_secret(cluster.token))
    assert notes(begin(new)) == [b"a secret", b"it goes on"]


@pytest.mark.parametrize("harm", ["remove", "cut"])
@pytest.mark.parametrize("has_ended", [False, True])
def test_a_damaged_log_is_refused_until_a_sync_has_mended_it(cluster, harm, has_ended):
    program, logs = begin(cluster, b"a", b"b"), cluster.backup.logs
    if has_ended:
        program.call(CancelJob(program.caller.job)), cluster.wait(0.1)
    data = logs.pop(path := sorted(logs)[1])
    if harm == "cut":
        logs[path] = data[:-8]
    with pytest.raises(Error, match="cannot go on here"):
        begin(Cluster(cluster.backup))
    sync(cluster)
    assert notes(begin(Cluster(cluster.backup))) == [b"a", b"b"]


def test_a_job_that_failed_under_an_earlier_release_gets_its_log_too(cluster):
    program = begin(cluster, b"once")
    program.call(CancelJob(program.caller.job)), cluster.wait(0.1)
    cluster.backup.logs.clear()
    cluster.restart_controller(), sync(cluster)
    assert notes(begin(Cluster(cluster.backup))) == [b"once"]


NIGHT = """
    import random, uuid
    from functools import partial
    import drumline as dl

    def fit(gang):
        gang.track(seen=(seen := [0]))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                seen[0] += len(batch["id"])

    def train(**options):
        return dl.later(dl.train, fit, dl.range(10), workers=1, **options)

    for number in range(3):
        stage = partial(train, name="model", init_from="model" if number else None)
        dl.step(stage, repeatable=True, name=f"stage {number}")
    dl.step(lambda: train(), repeatable=True, name="unnamed")
    dl.step(lambda: (uuid.uuid4(), random.random()), name="drawn")

    @dl.step(repeatable=True)
    def report(unnamed, drawn):
        print("has", dl.load_checkpoint("model").state["seen"], unnamed.steps, *drawn)
        raise RuntimeError("planned")
"""


@pytest.mark.usefixtures("only_loopback")
def test_a_job_goes_on_from_s3_under_another_number_and_token(make_cluster, s3_store, tmp_path):
    options = s3_store.options(aws_access_key_id="made-up-id", aws_secret_access_key="made-up-secret")
    old, new = make_cluster(up=False), make_cluster(up=False)
    night, results = old.write(NIGHT), []
    for each in old, new:
        each.env |= {name.upper(): value for name, value in options.items()}
        each.up(nodes=2, slots=1, backup="s3://bucket/models")
        if each is new:
            each.cli("submit", each.write("pass"))
        done = each.cli("submit", "--key=night", night, check=False)
        assert done.returncode == 1 and "planned" in done.output, done.output
        results += [line for line in done.stdout.splitlines() if line.startswith("has ")]
        each.kill("c0", "n0", "n1")
    assert results[0] == results[1] and results[0].startswith("has [30] 2 ")


@pytest.mark.parametrize("count", [1, 2, *range(MOST_PARTS // 2 - 3, MOST_PARTS // 2 + 1)])
def test_a_log_that_has_lost_any_one_file_gives_all_its_notes_or_is_refused(cluster, count):
    begin(cluster, *(written := [b"%d" % number for number in range(count)]))
    whole = dict(cluster.backup.logs)
    for lost in {*list(whole)[:3], *list(whole)[-3:]}:
        cluster.backup.logs = {path: data for path, data in whole.items() if path != lost}
        try:
            assert notes(begin(Cluster(cluster.backup))) == written
        except Error as error:
            assert "has lost a file" in str(error)


def test_a_job_has_ended_before_another_cluster_goes_on_with_its_key(cluster):
    begin(cluster, b"a")
    taken = (other := Cluster(cluster.backup)).submit(key="night")
    for _ in range(60):
        assert not taken.done or cluster.status().jobs[0].state != "running"
        other.work(), other.wait(0.5), cluster.wait(0.5)
    assert taken.done and notes(begin(other)) == [b"a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot tell a takeover from an outage")
def test_so_has_one_whose_cluster_cannot_reach_the_backup(cluster):
    begin(cluster, b"a")
    other, cluster.backup = Cluster(cluster.backup), Backup(is_begun=False)
    taken = other.submit(key="night")
    for _ in range(60):
        assert not taken.done or cluster.status().jobs[0].state != "running"
        other.work(), other.wait(0.5), cluster.wait(0.5)


def test_the_key_of_a_job_that_has_ended_is_taken_at_once(cluster):
    program = begin(cluster, b"a")
    program.call(CancelJob(program.caller.job)), cluster.wait(0.1)
    other = Cluster(cluster.backup)
    assert other.answer(other.submit(key="night"))


def test_a_job_that_records_nothing_writes_nothing(cluster):
    begin(cluster, b"a"), cluster.wait(1)
    before = dict(cluster.backup.logs)
    cluster.wait(30)
    assert cluster.backup.logs == before and cluster.status().jobs[0].state == "running"


def test_a_retry_on_old_records_takes_the_calls_that_they_lack_from_the_backup(cluster):
    program = begin(cluster, b"a")
    disk = snapshot(cluster)
    program.call(NoteCall(program.caller, 1, b"an append"))
    listen(cluster)
    logs = dict(cluster.backup.logs)
    roll_back(cluster, disk, cluster.nodes)
    cluster.send(NextBackupOrder(cluster.backup.listing())), cluster.wait(5)
    assert cluster.backup.logs == logs
    cluster.send(DriverEnded(program.caller, None), cluster.nodes["n0"].peer).result()
    assert confirm(cluster)
    cluster.work(), cluster.wait(5), sync(cluster)
    assert notes(begin(cluster)) == [b"a", b"an append"]
    assert notes(begin(Cluster(cluster.backup))) == [b"a", b"an append"]


def test_the_log_exposes_old_records_though_no_node_has_heard_of_more(cluster):
    program = begin(cluster, b"a")
    disk = dict(cluster.records)
    program.call(NoteCall(program.caller, 1, b"an append"))
    cluster.restart_controller(disk), sync(cluster)
    assert "lack some of its calls" in cluster.status().jobs[0].error
    assert notes(begin(cluster)) == [b"a", b"an append"]


def test_old_records_that_lack_the_whole_job_retry_it_under_another_id(cluster):
    disk = dict(cluster.records)
    cluster.submitted(), begin(cluster, b"an append")
    for node in cluster.nodes.values():  # They go back too.
        node.drivers = []
    cluster.restart_controller(disk), sync(cluster)
    assert notes(begin(cluster)) == [b"an append"]


def test_a_part_that_goes_while_the_backup_is_listed_fails_no_listing(tmp_path, monkeypatch):
    def walk_and_rename(*arguments, **options):
        for each in walk(*arguments, **options):
            with contextlib.suppress(FileNotFoundError):
                (tmp_path / "jobs/part.new").rename(tmp_path / "jobs/part")
            yield each

    place, walk = Folder(str(tmp_path)), os.walk
    place.write("jobs/part.new", b"abc")
    monkeypatch.setattr(os, "walk", walk_and_rename)
    assert place.sizes("jobs") == {"part": 3}


@pytest.mark.parametrize("has_synced", [False, True])
def test_a_backup_that_is_put_back_undoes_no_call_of_a_living_cluster(cluster, has_synced):
    begin(cluster, b"a")
    snapshot = dict(cluster.backup.logs)
    program = begin(new := Cluster(cluster.backup), b"a", b"an append")
    program.call(CancelJob(program.caller.job)), new.wait(0.1)
    cluster.backup.logs = snapshot
    if has_synced:
        sync(new)
    assert notes(begin(Cluster(cluster.backup) if has_synced else new)) == [b"a", b"an append"]
