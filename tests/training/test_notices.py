"""What a run says about state that it cannot keep."""

import csv
import logging
import os
import sqlite3
import subprocess
import sys
import threading

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved


def test_variables_that_start_afresh_are_named_once_but_for_locks_and_logs(connected, capsys):
    def fit(gang):
        lock, log = threading.Lock(), open(os.devnull, "a")  # noqa: SIM115
        table, logger = csv.writer(log), logging.getLogger("afresh")
        logger.addHandler(logging.FileHandler(os.devnull))
        seen, ready = sqlite3.connect(":memory:"), threading.Condition()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "afresh", 4)
                if (gang.generation, gang.step) == (1, 6):
                    os._exit(1)
                with lock, ready:
                    table.writerow(seen.execute("select 1").fetchone())
                    logger.error("step")
                    log.flush()

    assert dl.train(fit, dl.range(100), workers=2, name="afresh", checkpoint_every=4).generations == 3
    [said] = [line for line in capsys.readouterr().err.splitlines() if "could not be saved" in line]
    assert "without the state of fit.seen (Connection), which" in said


@pytest.mark.parametrize(("size", "notices"), [("nodes=1, slots=1", 1), ("", 0)])
def test_a_named_run_says_if_its_cluster_keeps_no_checkpoints(tmp_path, size, notices):
    program = f"""
import drumline as dl
dl.connect({size})
for name in None, "named":
    dl.train(lambda gang: 1, workers=1, name=name)
"""
    variables = {name: value for name, value in os.environ.items() if not name.startswith("DRUMLINE_")}
    variables["HOME"] = str(tmp_path)
    ended = subprocess.run([sys.executable, "-c", program], env=variables, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr
    assert ended.stderr.count("loses its checkpoints") == notices
