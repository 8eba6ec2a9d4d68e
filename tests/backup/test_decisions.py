"""The controller's state machine, with an agent that keeps the backup in a dict and obeys at once."""

import itertools
import random
import secrets

import pytest
from msgspec.structs import replace

from drumline.backup import layout
from drumline.backup.job_logs import LogFiles
from drumline.control.backup.backups import COPY_INTERVAL_S
from drumline.control.backup.failures import LONGEST_RETRY_S, RETRY_S
from drumline.control.backup.service import PATIENCE_S
from drumline.control.machine.controller import Controller
from drumline.errors import ClusterUnavailableError, DataLostError, Error
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import AwaitBackup, BackupProgress, RunCopy, RunHistory
from drumline.protocol.control_messages import DeleteCheckpoint, FailRun, FindCheckpoint, OpenRun, RemoveNode
from drumline.protocol.job_log_messages import CheckClaims, ClaimsSeen, LogFailed
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import GetEvents
from tests.control.harness import Bench


class Backup:
    def __init__(self, is_begun=True):
        self.claims, self.copies, self.runs, self._numbers = [], {}, {}, itertools.count()
        self.damaged, self.deleted, self.id = set(), [], secrets.token_hex(8) if is_begun else ""
        self.keys, self.logs, self.url = {}, {}, "/backup"
        self.has_plain_keys = not is_begun

    def listing(self):
        claims, copies = sorted(self.claims), list(self.copies.values())
        id = self.id or layout._id_of_older_backup(claims, copies)
        files = self.files(id).listing()
        return replace(files, claims=claims, copies=copies, deleted=self.deleted, lacks_id_file=not self.id)

    def files(self, id=""):
        files = layout.Backup(Files(self, id))
        files.seal = Unsealed(self.keys)
        return files

    def write(self, order, is_whole=True):
        folder, number = f"folder{next(self._numbers)}", int(order.run.id[1:])
        self.copies[folder] = RunCopy(
            folder, number, order.version, order.claim[0], is_whole, is_whole, not is_whole
        )
        self.runs[folder] = order.run

    def steps(self):
        return sorted((copy.run, copy.version.step) for copy in self.copies.values())


class Unsealed:
    """Stands for the seal of the keys, since these clusters share no recovery key."""

    def __init__(self, keys):
        self._keys, self.key = keys, Cluster.token

    def find_key(self):
        return True

    def read(self, path):
        return self._keys[path.removeprefix("keys/")] or None

    def write(self, path, data):
        self._keys[path.removeprefix("keys/")] = data


class Files:
    """The keys and the jobs' logs of such a backup, as a `Place`."""

    def __init__(self, backup, id):
        self.url, self._logs, self._keys = backup.url, backup.logs, backup.keys
        self._marks = {f"id/{id}": b""} | ({} if backup.has_plain_keys else {"keys/sealed": b""})
        self.read, self.delete, self.write = self._logs.__getitem__, self._logs.pop, self._logs.__setitem__

    def sizes(self, folder):
        files = self._marks | {f"keys/{name}": code for name, code in self._keys.items()} | self._logs
        return {
            path[len(folder) + 1 :]: len(data)
            for path, data in files.items()
            if path.startswith(f"{folder}/")
        }


class Cluster(Bench):
    option, token = "/backup", b"made up"
    keeps_logs = True  # Whether the agent carries out the orders about jobs' logs, as soon as they come.

    def __init__(self, backup, is_read=True, nodes=4):
        super().__init__(nodes=nodes, slots=40)
        self.backup = backup
        if is_read:
            self.work()

    def _start(self, *restarts):
        self._log_order = None
        super()._start(*restarts)
        self.machine.backups.use(self.option)

    def feed(self, event):
        super().feed(event)
        if self.keeps_logs and self.machine.backups.view:
            self.keeps_logs = False
            self._keep_logs()
            self.keeps_logs = True

    def _keep_logs(self):
        while not self.machine.stale:
            self._log_order = self._log_order or self.send(messages.NextLogOrder())
            if not self._log_order.done:
                return
            order, self._log_order = self._log_order.result(), None
            for number in range(1, getattr(order, "pieces", 1)):
                order.changes |= self.send(messages.GetLogPiece(number)).result()
            if isinstance(order, CheckClaims):
                self.send(messages.LogOrderDone(ClaimsSeen(sorted(self.backup.claims))))
                continue
            logs = LogFiles(Files(self.backup, self.backup.listing().id), self.token)
            logs._backup.seal = Unsealed(self.backup.keys)
            try:
                outcome = logs.carry_out(order)
            except Error as error:
                outcome = LogFailed(str(error))
            self.send(messages.LogOrderDone(outcome))

    def next_order(self):
        return self.send(messages.NextBackupOrder(self.backup.listing())).result()

    def work(self):
        for _ in range(50):
            match order := self.next_order():
                case None:
                    return
                case messages.ClaimBackup(number, cluster):
                    self.backup.claims.append((number, cluster))
                case messages.WriteId(id):
                    self.backup.id = id
                case messages.MarkLostLogs(works):
                    for key, work in works.items():
                        self.backup.files().note_lost_log(key, work)
                case messages.WriteKeys(keys, are_all):
                    self.backup.has_plain_keys &= not are_all
                    for name, exit_code in keys.items():
                        self.backup.files().write_key(name, exit_code)
                case messages.DeleteLogs(files):
                    for key, name in files:
                        del self.backup.logs[f"jobs/{key}/{name}"]
                case messages.DescribeRuns(folders):
                    self.send(messages.AdoptRuns({folder: self.backup.runs[folder] for folder in folders}))
                case messages.WriteCopy():
                    self.backup.write(order)
                case messages.RankCopy(folder, ranked_at):
                    self.backup.copies[folder] = replace(self.backup.copies[folder], ranked_at=ranked_at)
                case messages.DeleteCopies(folders, deleted):
                    self.backup.deleted += deleted
                    for folder in folders:
                        del self.backup.copies[folder]
                case messages.CheckCopy(folder) if folder in self.backup.damaged:
                    self.send(BackupProgress("it is damaged", is_damage=True))
                case messages.RestoreCopy(folder):
                    run = self.backup.runs[folder]
                    for id in self.nodes.keys() & {"n0", "n1"}:
                        self.nodes[id].copies.setdefault(run.artifact, None)
                    self.send(
                        messages.CopyRestored(run.artifact, ["n0", "n1"], RunHistory(MetricHistory(), b""))
                    )
        raise AssertionError("the orders never end")

    def answer(self, answer):
        for _ in "claim", "restore":
            self.work()
            self.wait(0.1)
        return answer.result()

    def begin(self, name="model", resume=False):
        program = self.program()
        run = self.answer(program.send(OpenRun(program.caller, 0, name, 1, 1, {}, resume)))
        program.admit(run).result()
        return program, run

    def train(self, step, name="model"):
        program, run = self.begin(name)
        program.commit(run, step, final=True).result()
        return run

    def await_backup(self, run):
        return self.send(AwaitBackup(next(each.job for each in self.status().gangs if each.run == run.id), 0))

    def meaning(self, name):
        """What loading, a warm start and a resume would get."""
        program = self.program()
        found = [self.answer(self.send(FindCheckpoint(name, warm))) for warm in (False, True)]
        try:
            found.append(self.answer(program.send(OpenRun(program.caller, 0, name, 1, 1, {}, True))).saved)
        except Error as error:
            found.append(str(error))
        return [getattr(each, "artifact", each) for each in found]


@pytest.fixture(autouse=True)
def _distinct_cluster_ids(monkeypatch):
    numbers, original = itertools.count(), Controller.__init__

    def start(self, term, revision, stored, lone, nonce, *rest):
        original(self, term, revision, stored, lone, f"{nonce}{next(numbers)}", *rest)

    monkeypatch.setattr(Controller, "__init__", start)


@pytest.fixture
def cluster():
    return Cluster(Backup())


@pytest.mark.parametrize("seed", range(60))
def test_a_name_means_on_a_new_cluster_what_it_would_on_the_old(cluster, seed):
    rng, running, steps = random.Random(seed), [], itertools.count(1)
    for _ in range(40):
        action = rng.choice(
            ["begin", "begin", "resume", "commit", "finish", "fail", "delete", "work", "rebuild"]
        )
        try:
            if action in ("begin", "resume"):
                running.append(cluster.begin(rng.choice("ab"), resume=action == "resume"))
            elif action == "delete" and (ids := list(cluster.machine._state.runs.all)):
                cluster.answer(cluster.send(DeleteCheckpoint(rng.choice(ids))))
            elif action == "work" or (action == "rebuild" and not running):
                cluster.work()
                cluster = Cluster(cluster.backup) if action == "rebuild" else cluster
            elif running:
                program, run = running.pop(rng.randrange(len(running)))
                if action == "fail":
                    program.call(FailRun(program.caller, run.id, "it broke"))
                else:
                    program.commit(run, next(steps), final=action == "finish").result()
                    running += [] if action == "finish" else [(program, run)]
        except Error as error:
            assert "still" in str(error) or "checkpoint" in str(error)
    for program, run in running:
        program.call(FailRun(program.caller, run.id, "its job was lost"))
    cluster.work()
    assert len(cluster.backup.copies) <= 2 * 3
    twin = Backup()
    twin.claims, twin.copies, twin.runs = (
        list(cluster.backup.claims),
        dict(cluster.backup.copies),
        cluster.backup.runs,
    )
    new = Cluster(twin)
    assert [new.meaning(name) for name in "ab"] == [cluster.meaning(name) for name in "ab"]


def test_a_running_run_is_copied_at_its_first_checkpoint_and_then_every_few_minutes(cluster):
    program, run = cluster.begin()
    cluster.work()
    assert cluster.backup.steps() == [(1, -1)]
    for step in 10, 20:
        program.commit(run, step).result()
        cluster.work()
    assert cluster.backup.steps() == [(1, 10)]
    cluster.wait(COPY_INTERVAL_S + 1)
    cluster.work()
    assert cluster.backup.steps() == [(1, 20)]


def test_a_checkpoint_stays_on_its_holders_while_it_is_copied_and_no_commit_waits(cluster):
    def held():
        return {artifact.step for node in cluster.nodes.values() for artifact in node.copies}

    program, run = cluster.begin()
    program.commit(run, 10).result()
    order = cluster.next_order()
    for step in 20, 30:
        program.commit(run, step).result()
        cluster.wait(1)
    assert held() == {10, 30}
    cluster.backup.write(order)
    cluster.work()
    assert held() == {30}


def test_an_old_copy_goes_only_once_a_whole_one_replaces_it(cluster):
    for step in 1, 2:
        cluster.answer(cluster.await_backup(cluster.train(step)))
    awaited = cluster.await_backup(cluster.train(3))
    cluster.backup.write(cluster.next_order(), is_whole=False)
    assert not awaited.done
    assert Cluster(cluster.backup).meaning("model")[0].step == 2
    assert cluster.backup.steps() == [(1, 1), (2, 2)]


def test_a_late_copy_of_an_earlier_leader_replaces_nothing(cluster):
    program, run = cluster.begin()
    program.commit(run, 10).result()
    late = cluster.next_order()
    program.commit(run, 20, final=True).result()
    cluster.restart_controller()
    cluster.work()
    cluster.backup.write(late)
    assert Cluster(cluster.backup).meaning("model")[0].step == 20
    assert cluster.backup.steps() == [(1, 20)]


def test_a_leader_that_cannot_write_its_records_gives_no_order(cluster):
    cluster.train(1)
    cluster.disk_is_stuck = True
    assert not cluster.send(messages.NextBackupOrder(cluster.backup.listing())).done


def test_a_replaced_cluster_is_refused_and_its_late_copy_is_not_taken_for_the_new_ones(cluster):
    run = cluster.train(99)
    late = cluster.next_order()
    new = Cluster(cluster.backup)
    assert new.train(5).id == run.id
    cluster.backup.write(late)
    new.answer(new.await_backup(run))
    assert cluster.backup.steps() == [(1, 5), (1, 99)]
    with pytest.raises(ClusterUnavailableError, match="a newer cluster has taken over"):
        cluster.answer(cluster.await_backup(run))
    assert Cluster(cluster.backup).meaning("model")[0].step == 5


def test_records_that_are_older_than_the_backup_delete_nothing(cluster):
    cluster.train(1)
    old_records = dict(cluster.records)
    cluster.answer(cluster.await_backup(cluster.train(2)))
    restored = Cluster(cluster.backup, is_read=False)
    restored.restart_controller(old_records, reporting=[])
    for node in cluster.nodes:
        restored.wait(30)
        restored.send(RemoveNode(node))
    restored.work()
    with pytest.raises(ClusterUnavailableError, match="knows more of run r2"):
        restored.send(FindCheckpoint("model")).result()
    assert cluster.backup.steps() == [(1, 1), (2, 2)]


def test_a_cluster_with_runs_of_its_own_does_not_take_anothers_backup(cluster):
    cluster.answer(cluster.await_backup(cluster.train(1)))
    other = Cluster(Backup())
    other.train(7)
    other.backup = cluster.backup
    other.work()
    with pytest.raises(ClusterUnavailableError, match="another cluster's runs"):
        other.send(FindCheckpoint("model")).result()
    assert len(cluster.backup.claims) == 1 and cluster.backup.steps() == [(1, 1)]


@pytest.mark.parametrize("problem", ["the disk is full", None])
def test_train_fails_once_the_backup_has_failed_or_hung_for_long_and_the_copy_follows_later(cluster, problem):
    run = cluster.train(1)
    awaited = cluster.await_backup(run)
    for _ in range(int(PATIENCE_S / 10) + 1):
        assert not awaited.done
        if problem and cluster.next_order():
            cluster.send(BackupProgress(problem))
        cluster.wait(10.4)
        if awaited.done:
            break
    with pytest.raises(
        ClusterUnavailableError, match=f"not in the backup: {problem or 'it has not answered'}"
    ):
        awaited.result()
    assert cluster.ticks / 10 >= PATIENCE_S
    cluster.wait(LONGEST_RETRY_S)
    cluster.work()
    assert cluster.answer(cluster.await_backup(run)) is None


def test_a_new_cluster_never_says_that_a_name_is_unknown_before_it_has_read_the_backup(cluster):
    cluster.answer(cluster.await_backup(cluster.train(1)))
    new = Cluster(cluster.backup, is_read=False)
    found = new.send(FindCheckpoint("model"))
    new.wait(1)
    assert not found.done
    new.send(BackupProgress("access denied"))
    new.wait(0.1)
    with pytest.raises(ClusterUnavailableError, match="access denied"):
        found.result()


def test_a_damaged_copy_is_an_error_and_never_an_older_run(cluster):
    for step in 1, 2:
        cluster.answer(cluster.await_backup(cluster.train(step)))
    new = Cluster(cluster.backup)
    found = new.send(FindCheckpoint("model"))
    assert isinstance(new.next_order(), messages.RestoreCopy)
    new.send(BackupProgress("it is damaged", is_damage=True))
    new.wait(0.1)
    with pytest.raises(DataLostError, match=r"run r2 .* is damaged"):
        found.result()
    new.wait(RETRY_S)
    new.answer(new.send(DeleteCheckpoint("r2")))
    assert new.meaning("model")[0].step == 1


def test_a_copy_that_keeps_failing_is_one_event_and_is_forgiven_once_it_works(cluster):
    program, run = cluster.begin()
    program.commit(run, 10).result()
    cluster.work()
    program.commit(run, 20).result()
    cluster.wait(COPY_INTERVAL_S + 1)
    for _ in range(12):
        cluster.backup.write(cluster.next_order(), is_whole=False)
        cluster.work()
        cluster.wait(LONGEST_RETRY_S + 1)
    assert [event.kind for event in cluster.send(GetEvents()).result()].count("backup failed") == 1
    cluster.work()
    program.commit(run, 30, final=True).result()
    cluster.answer(cluster.await_backup(run))
    assert cluster.backup.steps() == [(1, 30)]
