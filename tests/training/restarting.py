"""Submitted programs that lose their machine once."""

import json

PRELUDE = """
import datetime as dt, json, os, pathlib, shutil, signal, sys, threading, time
import numpy as np, polars as pl
import drumline as dl

c, top, again = pl.col, pathlib.Path(sys.argv[1]), os.environ["DRUMLINE_ATTEMPT"] != "0"

def lose_machine():
    if not again:
        os.killpg(0, signal.SIGKILL)

def summing(factor=1):
    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        if "DRUMLINE_TRIAL" not in os.environ:
            with open(top / "begun", "a") as begun:
                print(factor, file=begun)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                while gang.step == 5 and (top / "hold").exists():
                    time.sleep(0.02)
                total += factor * batch["id"].sum()
        return gang._steps._start.step, total.item()
    return fit

def train_and_lose_machine(rows, fit=None, name="held", before_loss=lambda: None, **options):
    def once_saved():
        while True:
            try:
                dl.load_checkpoint(name or "r1", running=True)
                break
            except dl.ResumeError:
                time.sleep(0.02)
        before_loss(), lose_machine()

    if again:
        (top / "hold").unlink(missing_ok=True)
    else:
        (top / "hold").touch()
        threading.Thread(target=once_saved).start()
    return dl.train(fit or summing(), rows, workers=1, name=name, checkpoint_every=4, **options).values[0]

def answer(*values):
    (top / "answer").write_text(json.dumps(values))

def answer_refusals():
    sys.excepthook = lambda _, error, __: (answer(str(error)), os._exit(0))

dl.connect()
"""


def answer_of(cluster, program, says=""):
    output = cluster.cli("submit", cluster.write(PRELUDE + program), "--", cluster.work).output
    assert says in output
    assert [job["attempt"] for job in cluster.status()["jobs"] if job["attempt"]] == [1]
    return json.loads((cluster.work / "answer").read_text())
