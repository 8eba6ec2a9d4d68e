"""Submitted programs that lose their process, or their machine, once."""

import json

from tests.support.stored_calls import WITH_ITS_CALLS

PRELUDE = (
    WITH_ITS_CALLS
    + """
import datetime as dt, json, os, pathlib, shutil, signal, sys, threading, time
import numpy as np, polars as pl
import drumline as dl

c, top = pl.col, pathlib.Path(sys.argv[1])
step = dl.step(repeatable=True)

def is_first(name):
    was_there = (top / name).exists()
    (top / name).touch()
    return not was_there

def lose_machine():
    if is_first("lost program"):
        os.killpg(0, signal.SIGKILL)

def lose_program():
    if is_first("lost program"):
        os.kill(os.getpid(), signal.SIGKILL)

def beside_its_calls(fn):
    with_its_calls(lambda: threading.Thread(target=fn, daemon=True).start())

def note_pid_of_its_calls():
    with_its_calls(lambda: (top / "pid").write_text(str(os.getpid())))

def wait_for_loss(gang, at=5):
    while gang.step == at and not (top / "lost program").exists():
        time.sleep(0.02)

def summing(factor=1):
    def fit(gang):
        gang.track(total=(total := np.zeros(1)))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                wait_for_loss(gang)
                total += factor * batch["id"].sum()
        return gang._state.start.step, total.item()
    return fit

def train_and_lose_program(rows, fit=None, before_loss=lambda: None, **options):
    def once_saved():
        while True:
            try:
                dl.load_checkpoint(top.parent.name + top.name, running=True)
                break
            except dl.ResumeError:
                time.sleep(0.02)
        before_loss(), lose_program()

    beside_its_calls(once_saved)
    options |= {"workers": 1, "name": top.parent.name + top.name, "checkpoint_every": 4}
    return dl.later(dl.train, fit or summing(), rows, **options)

def answer(*values):
    (top / "answer").write_text(json.dumps(values))

dl.connect()
"""
)


def submit(cluster, program, *options, top=None, check=True):
    path = cluster.write(PRELUDE + program)
    return cluster.cli("submit", *options, path, "--", top or cluster.work, check=check)


def answer_of(cluster, program, *options, top=None):
    submit(cluster, program, *options, top=(top := top or cluster.work))
    assert (top / "lost program").exists()
    return json.loads((top / "answer").read_text())
