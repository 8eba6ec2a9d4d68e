"""Runs nights of examples/recurring calmly, and with a random fault in each, and compares what they leave.

Usage: python -m tests.faults.recurring [NIGHTS [SEED]]
The troubled nights run twice, with the table on a disk and in SeaweedFS, which needs `weed`.
"""

import contextlib
import os
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path
from random import Random

import deltalake
import duckdb
import polars as pl
import pyarrow as pa
from polars.testing import assert_frame_equal

from tests.support.cluster import Cluster
from tests.support.network import only_loopback
from tests.support.waiting import wait_for

EXAMPLE = Path(__file__).parents[2] / "examples/recurring"
NODES = "n0", "n1", "n2"
FAULTS = "kill", "wipe", "pause", "leader", "everything", "cancel"
STEPS = "merge", "merge", "merge", "features", "features", "train", "train", "judge"
REJECTED, UNREACHABLE, CANCELLED = 3, 69, 143
WEIGHTS = """
import sys, drumline as dl
for day in sys.argv[1:]:
    state = dl.load_checkpoint(f"minutes-{day}").state
    print(day, state["slopes"].tobytes().hex(), state["offsets"].tobytes().hex())
"""


class Nights:
    """One cluster, with its own table and models."""

    def __init__(self, cluster, logs, *flags, s3=None):
        self.cluster, self._logs, self._flags, self._s3 = cluster, logs, flags, s3
        self._table = "s3://lake/trips" if s3 else str(cluster.work / "trips")
        self._env = {name.upper(): value for name, value in (s3 or {}).items()}
        self._env |= {"AWS_ALLOW_HTTP": "true", "AWS_EC2_METADATA_DISABLED": "true"}
        self.codes, self.outputs = {}, {}
        (cluster.work / "models").mkdir()

    def run(self, day, fault=None, step="", delay_s=0.0, node=""):
        """Strikes that long into the step. Retries as a scheduler would, but no failure of the job itself."""
        night = self.submit(day)
        if fault:
            wait_for(lambda: f"step {step}" in night.output or night.returncode is not None, step, 600)
            time.sleep(delay_s)
            self._strike(night, fault, node)
        code = night.wait(600, check=False).returncode
        if fault and code in (UNREACHABLE, CANCELLED):
            code = (night := self.submit(day)).wait(600, check=False).returncode
        if code not in (0, REJECTED):
            print(night.output, flush=True)  # Other clusters may go on for long.
            raise AssertionError(f"{day} ended with {code}")
        self.codes[day], self.outputs[day] = code, night.output

    def submit(self, day, *options):
        words = EXAMPLE / "night.py", "--", day, self._logs, self._table, "models", "--keep", *self._flags
        variables = (f"--env={name}={value}" for name, value in self._env.items())
        return self.cluster.start_cli(
            "submit", "--repeatable", "--series=minutes", f"--key={day}", *variables, *options, *words
        )

    def _strike(self, night, fault, node):
        cluster = self.cluster
        if fault == "cancel":
            return os.kill(night.pid, signal.SIGTERM) if night.returncode is None else None
        if fault == "pause":
            cluster.pause(node)
            cluster.wait_for_node(node, "dead")
            cluster.resume(node)
        elif fault == "wipe":
            cluster.wipe(node)
        else:
            cluster.kill(*{"kill": [node], "leader": ["c0"], "everything": ["c0", *NODES]}[fault])
        cluster.up()

    def outcome(self):
        """The exit codes, the published files, and every night's weights, rejected or not."""
        files = {path.name: path.read_bytes() for path in (self.cluster.work / "models").iterdir()}
        return self.codes, files, self.cluster.run(WEIGHTS, *self.codes).stdout

    def check_table(self):
        """After each night, each reader finds the last word on each trip, and nothing else."""
        options = self._env if self._s3 else None
        assert deltalake.DeltaTable(self._table, storage_options=options).version() == len(self.codes) - 1
        for version, day in enumerate(self.codes):
            table = deltalake.DeltaTable(self._table, version, options)
            own_engine = deltalake.QueryBuilder().register("t", table).execute("select * from t")
            expected = _trips_until(self._logs, day)
            for found in (
                pl.DataFrame(pa.table(own_engine.read_all())),
                pl.read_delta(self._table, version=version, storage_options=options),
                duckdb.from_arrow(table.to_pyarrow_dataset()).pl(),
            ):
                assert_frame_equal(found.select(expected.columns).sort("trip"), expected, check_exact=True)


def _trips_until(logs, day):
    paths = [path for path in sorted(logs.iterdir()) if path.stem <= day]
    files = [
        pl.read_csv(e, try_parse_dates=True).with_columns(sent=date.fromisoformat(e.stem)) for e in paths
    ]
    return pl.concat(files).unique("trip", keep="last").with_columns(day=pl.col("at").dt.date()).sort("trip")


def _play(name, nights, days, rng):
    for day in days:
        fault = (
            (rng.choice(FAULTS), rng.choice(STEPS), round(rng.uniform(0, 6), 1), rng.choice(NODES))
            if rng
            else ()
        )
        began = time.monotonic()
        nights.run(day, *fault)
        print(name, day, *fault, f"exit {nights.codes[day]} in {time.monotonic() - began:.0f} s", flush=True)
    nights.check_table()
    return nights.outcome()


def main(count=30, seed=0):
    from benchmarks.local_s3 import local_s3

    days = [str(date(2027, 1, 1) + timedelta(ahead)) for ahead in range(count)]
    with contextlib.ExitStack() as stack:
        root, plays = Path(stack.enter_context(tempfile.TemporaryDirectory())), []
        s3, logs = stack.enter_context(local_s3({})), root / "logs"
        for name in "calm", "disk", "s3":
            cluster = stack.enter_context(contextlib.closing(Cluster(root / name)))
            cluster.up(nodes=len(NODES), slots=2, memory="128MB")
            if not logs.exists():
                cluster.run(EXAMPLE / "generate.py", logs, "--trips=500", f"--days={count}")
            rng = None if name == "calm" else Random(f"{name}{seed}")
            plays.append((name, Nights(cluster, logs, s3=s3 if name == "s3" else None), days, rng))
        with ThreadPoolExecutor() as threads:
            calm, disk, in_s3 = threads.map(lambda play: _play(*play), plays)
        assert disk == calm and in_s3 == calm
    print(f"{count} troubled nights equal the calm ones, on a disk and in S3. {len(calm[1])} were published.")


if __name__ == "__main__":
    with only_loopback():
        main(*map(int, sys.argv[1:]))
