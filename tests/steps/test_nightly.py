"""`examples/nightly` loses its program's machine. That costs no more rows than the loss of any other."""

import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import Cluster
from tests.support.waiting import wait_for

EXAMPLE = Path(__file__).parents[2] / "examples/nightly"
# Machines hold uneven shares of the blocks. A job that adopted none would make three quarters or more again.
MOST_UNEVEN = 0.3

# Added to the example's two modules. They count, and hold the job still while the test kills a machine.
GATE = """
import os, time

def wait_at(point, is_there):
    if os.path.exists(point) and is_there():
        open("reached", "w").close()
        while os.path.exists(point):
            time.sleep(0.02)
"""
COUNTING = """
def segments(arrivals, real=segments):
    wait_at("preprocessing", lambda: sum(map(int, open("rows"))) >= int(open("preprocessing").read()))
    with open("rows", "a") as file:
        print(len(arrivals), file=file)
    return real(arrivals)
"""
STEPPING = """
def update(self, sums, real=Model.update):
    self.updates = getattr(self, "updates", 0) + 1
    wait_at("training", lambda: self.updates == 300)
    time.sleep(0.003)  # So that a checkpoint has been saved by then.
    return real(self, sums)

Model.update = update
"""
BITS = "import drumline as dl; print(dl.load_checkpoint('nightly').state['weights'].tobytes().hex())"


class Nightly:
    def __init__(self, cluster):
        self.cluster, self.work = cluster, cluster.work
        subprocess.run([sys.executable, EXAMPLE / "generate.py", self.work / "data"], check=True)
        self.code = shutil.copytree(EXAMPLE, self.work / "code")
        for name, addition in ("features.py", COUNTING), ("model.py", STEPPING):
            (self.code / name).write_text((EXAMPLE / name).read_text() + GATE + addition)
        kept = (EXAMPLE / "nightly.py").read_text().replace("(args.data)", "(args.data).materialize()")
        (self.code / "kept.py").write_text(kept)
        code, self.rows, self.bits = self.run("nightly.py")
        assert code == 0

    def run(self, script, point=None, loses_program=True):
        """Returns the exit code, the rows that `segments` was given, and the model."""
        (self.work / "rows").write_text("")
        (self.work / "reached").unlink(missing_ok=True)
        if point:
            (self.work / point).write_text(str(self.rows * 3 // 4))
        job = self.cluster.start_cli("submit", self.code / script, "--", "data", "--workers=3", "--epochs=3")
        if point:
            wait_for(lambda: (self.work / "reached").exists() or job.returncode is not None, point)
            assert job.returncode is None, job.output
            self.cluster.kill(self._machine(point, loses_program))
            (self.work / point).unlink()
        self.output = job.wait(check=False).output
        print(self.output)
        self.cluster.up()
        rows = sum(map(int, (self.work / "rows").read_text().split()))
        return job.returncode, rows, self.cluster.run(BITS).stdout

    def _machine(self, point, has_program):
        status = self.cluster.status()
        [programs] = [job["node"] for job in status["jobs"] if job["state"] == "running"]
        return next(node["id"] for node in status["nodes"] if (node["id"] == programs) == has_program)


@pytest.fixture(scope="module")
def nightly(tmp_path_factory):
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("nightly"))) as cluster:
        yield Nightly(cluster.up(nodes=4, slots=1, memory="200MB"))


@pytest.mark.parametrize("point", ["preprocessing", "training"])
def test_the_loss_of_the_programs_machine_costs_no_more_rows_than_that_of_another(nightly, point):
    code, usual_rows, bits = nightly.run("nightly.py", point, loses_program=False)
    assert (code, bits) == (0, nightly.bits)
    for script, expected in ("nightly.py", 75), ("unattended.py", 0):
        code, rows, bits = nightly.run(script, point)
        print(f"{script}: {rows / nightly.rows:.2f} passes, against {usual_rows / nightly.rows:.2f}")
        assert (code, bits) == (expected, nightly.bits)
        assert ("Trained for" in nightly.output) == (code == 0)
        assert ("resumes from step" in nightly.output) == (point == "training")
        assert rows <= usual_rows + MOST_UNEVEN * nightly.rows


def test_materialized_rows_that_survive_are_not_made_again(nightly):
    _, usual_rows, usual_bits = nightly.run("kept.py", "training", loses_program=False)
    code, rows, bits = nightly.run("kept.py", "training")
    print(f"{rows / nightly.rows:.2f} passes, against {usual_rows / nightly.rows:.2f}")
    assert (code, bits) == (75, usual_bits) and rows <= usual_rows + MOST_UNEVEN * nightly.rows
