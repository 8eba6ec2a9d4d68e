"""What a run says about state that it cannot keep."""

import csv
import logging
import os
import sqlite3
import threading

import drumline as dl
from tests.training.programs import crash_once_saved


def test_variables_that_start_afresh_are_named_once_but_for_locks_and_logs(connected, capsys):
    def fit(gang):
        lock, log = threading.Lock(), open(os.devnull, "a")  # noqa: SIM115
        table, logger = csv.writer(log), logging.getLogger("afresh")
        logger.addHandler(logging.FileHandler(os.devnull))
        seen, ready = sqlite3.connect(os.devnull), threading.Condition()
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
