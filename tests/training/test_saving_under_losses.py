"""A run whose generations are all shorter than its usual wait for a checkpoint still ends."""

import os
import signal
import time

import numpy as np

import drumline as dl


def test_a_run_saves_although_no_generation_lives_to_its_usual_checkpoint(connected, monkeypatch):
    monkeypatch.setattr("drumline.training.checkpoints.pace.STORED_BYTES_PER_S", 1)

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(1):
                total += gang.all_reduce(np.array([batch["id"].sum()]))
                time.sleep(0.05)
                # The first life sets a bar of lost steps that the next four cannot clear.
                if (gang.generation, gang.step) in [(0, 90), (1, 30), (2, 40), (3, 50), (4, 60)]:
                    os.kill(os.getpid(), signal.SIGKILL)
        return total[0]

    result = dl.train(fit, dl.range(100), workers=1, max_restarts=3)
    assert result.values == [sum(range(100))]
