"""The recurring example publishes the same models in a troubled week as in a clean one."""

import contextlib
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from tests.support.waiting import PATIENCE_S, wait_for

EXAMPLE = Path(__file__).parents[2] / "examples/recurring"
DAYS = [f"2027-01-{day:02}" for day in range(5, 12)]
REJECTED = {"2027-01-09", "2027-01-10"}  # Their windows hold the broken day.

# The example gets slow steps while a file exists, so that each fault lands in the middle of training.
REPORT = "gang.report(loss="
SLOWED = "__import__('time').sleep(0.2 * (gang.step > 20 and os.path.exists(os.environ['SLOW']))), "
URGENT = "import drumline as dl; print(dl.train(lambda gang: gang.rank, workers=6).values)"


class Week:
    def __init__(self, make_cluster, root, logs, *flags):
        self._make_cluster, self._logs, self._flags = make_cluster, logs, flags
        self.models, self.backup, self.slow = root / "models", root / "backup", root / "slow"
        self.table = root / "trips"
        self.models.mkdir(parents=True)
        self.cluster = None
        self.build_cluster()

    def build_cluster(self):
        last, self.cluster = self.cluster, self._make_cluster(up=False)
        if last:
            self.cluster.with_token_of(last)
        self.cluster.up(nodes=3, slots=2, backup=self.backup)
        source = (EXAMPLE / "night.py").read_text()
        assert REPORT in source
        self._program = self.cluster.write(source.replace(REPORT, SLOWED + REPORT), "app/night.py")

    def submit(self, day, *more):
        options = "--series=minutes", f"--key=minutes-{day}", "--timeout=10m", f"--env=SLOW={self.slow}"
        arguments = day, self._logs, self.table, self.models, "--window=2", *self._flags
        return self.cluster.start_cli("submit", *options, *more, self._program, "--", *arguments)

    def begin(self, day):
        """Eight processes start in turn, so their limit is in CPU time, which other tests cannot use up."""
        self.slow.touch()
        before_s, night = self._cpu_s(), self.submit(day)
        night.wait_for_output("step features").wait_for_output("step train")
        self.wait_for_run(day, lambda run: (run["saved_step"] or 0) > 20)
        assert self._cpu_s() - before_s < PATIENCE_S
        return night

    def _cpu_s(self):
        """Of the nodes and all their descendants, living or ended."""
        seconds = 0
        for node in (psutil.Process(self.cluster.pid(f"n{at}")) for at in range(3)):
            for each in node, *node.children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    seconds += sum(each.cpu_times()[:4])
        return seconds

    def wait_for_run(self, day, condition):
        def find(status):
            return [run for run in status["gangs"] if run["name"] == f"minutes-{day}" and condition(run)]

        return self.cluster.wait_for_status(find)[0]

    def drain(self, node):
        self.cluster.cli("drain", node)
        self.cluster.kill(node)
        self.cluster.up()

    def take_every_slot(self):
        urgent = self.cluster.cli("submit", "--priority=9", self.cluster.write(URGENT))
        assert "[0, 1, 2, 3, 4, 5]" in urgent.stdout

    def finish(self, day, night=None):
        self.slow.unlink(missing_ok=True)
        night = (night or self.submit(day)).wait(check=False)
        assert night.returncode == (3 if day in REJECTED else 0), night.output
        return night.output

    def outcome(self, days):
        weights = "import drumline as dl, sys\nfor day in sys.argv[1:]:\n"
        weights += "    print(dl.load_checkpoint(f'minutes-{day}').state['offsets'].tobytes().hex())"
        files = {path.name: path.read_bytes() for path in self.models.iterdir()}
        return files, self.cluster.run(weights, *days).stdout

    def lose_every_machine(self, day):
        night = self.begin(day)
        wait_for(
            lambda: list(self.backup.glob("runs/*.generation0.*.running.*/run-*")), "a running run's copy"
        )
        self.cluster.kill("c0", "n0", "n1", "n2")
        night.kill()
        self.build_cluster()


def compare(make_cluster, folder, days, trouble, stop_counts):
    logs = folder / "logs"
    make_cluster(up=False).run(EXAMPLE / "generate.py", logs)
    clean, week = (Week(make_cluster, folder / name, logs) for name in ("clean", "troubled"))
    with ThreadPoolExecutor(1) as beside:
        clean_nights = beside.map(clean.finish, days)
        trouble(week)
        list(clean_nights)
    files, _ = expected = clean.outcome(days)
    assert set(files) == {f"{day}.json" for day in days if day not in REJECTED}
    first, last = (json.loads(files[f"{day}.json"]) for day in (days[0], days[-1]))
    stops = [json.loads(model["stops"]["json"])["columns"]["stop"] for model in (first, last)]
    assert (len(stops[0]), len(stops[1])) == stop_counts and stops[1][: len(stops[0])] == stops[0]
    assert week.outcome(days) == expected


def test_nights_that_are_moved_and_stopped_have_the_bits_of_clean_ones(make_cluster, tmp_path):
    compare(make_cluster, tmp_path, DAYS[:3], move_and_stop, (12, 14))


def test_nights_that_lose_machines_have_the_bits_of_clean_ones(make_cluster, tmp_path):
    compare(make_cluster, tmp_path, DAYS[2:], lose_machines, (14, 18))


def move_and_stop(week):
    # A machine of the gang is drained, and then the program's.
    night = week.begin(DAYS[0])
    week.drain(week.wait_for_run(DAYS[0], lambda run: run["members"])["members"][0]["node"])
    week.drain(week.cluster.json("jobs")[0]["node"])
    week.finish(DAYS[0], night)
    assert week.cluster.json("jobs")[0]["restarts"] > 0  # One of its processes has moved.

    # The scheduler stops the night and retries it, and then retries it once too often.
    night = week.begin(DAYS[1])
    os.kill(night.pid, signal.SIGTERM)
    assert night.wait(check=False).returncode == 143
    assert "resumes from step" in week.finish(DAYS[1])
    week.finish(DAYS[1])
    assert [run["name"] for run in week.cluster.status()["gangs"]] == [f"minutes-{day}" for day in DAYS[:2]]

    # An urgent job takes every slot.
    night = week.begin(DAYS[2])
    week.take_every_slot()
    week.finish(DAYS[2], night)
    assert week.wait_for_run(DAYS[2], lambda run: run["state"] == "finished")["generation"] > 0


def lose_machines(week):
    # The next night starts from this one's model, in the backup of a run that was moved, ousted and stopped.
    night = week.begin(DAYS[2])
    week.drain(week.wait_for_run(DAYS[2], lambda run: run["members"])["members"][0]["node"])
    week.take_every_slot()
    os.kill(night.pid, signal.SIGTERM)
    assert night.wait(check=False).returncode == 143
    assert "resumes from step" in week.finish(DAYS[2])

    # Every machine is lost with its disk.
    week.lose_every_machine(DAYS[3])
    assert "which is from the backup" in week.finish(DAYS[3])

    # A machine of the gang is lost.
    night = week.begin(DAYS[4])
    node = week.wait_for_run(DAYS[4], lambda run: run["members"])["members"][0]["node"]
    week.cluster.kill(node)
    week.finish(DAYS[4], night)
    week.cluster.up()

    # A rejected night is retried. The cluster is then replaced, and goes on from a model of three nights ago.
    verdict = week.finish(DAYS[5])
    assert week.finish(DAYS[5]).splitlines()[0] in verdict
    assert [run["name"] for run in week.cluster.status()["gangs"]].count(f"minutes-{DAYS[5]}") == 1
    week.cluster.down()
    week.build_cluster()
    week.finish(DAYS[3])  # The new cluster does not know that this key has finished.
    week.finish(DAYS[6])
