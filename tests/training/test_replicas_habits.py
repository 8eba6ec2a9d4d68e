"""Ordinary habits of a loop cost it neither its replicas nor its result."""

import json

import pytest

from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for

NEEDS = {"csv": "csv", "best": "numpy", "libraries": "sklearn", "tensors": "torch", "lightning": "lightning"}
PROGRAM = """
import csv, json, os, sys, time
import numpy as np
import drumline as dl

def pause():
    if not os.path.exists(released):
        time.sleep(0.02)

def fit(gang):
    if kind == "lightning":
        return fit_with_lightning(gang)
    weights = np.zeros(1)
    gang.track(weights=weights)
    if kind in ("csv", "csv anew"):
        file = open(f"{released}-{os.getpid()}", "w" if kind == "csv anew" else "a")
        by_name, plain = csv.DictWriter(file, ["step"]), csv.writer(file)
    if kind == "libraries":
        model, words, bar = SGDClassifier(random_state=0), HashingVectorizer(), tqdm()
    history = []
    for epoch in gang.epochs(40):
        batches = epoch.batches(1)
        for batch in tqdm(batches, disable=gang.rank > 0) if kind == "libraries" else batches:
            pause()
            weights += gang.all_reduce(np.sin(weights + batch["id"]))
            if kind in ("csv", "csv anew"):
                by_name.writerow({"step": gang.step}), plain.writerow(weights)
            if kind == "tensors":
                weights += sum(gang.all_gather(torch.rand(1))).item()
                history.append({"ids": np.tile(batch["id"], 4)[::2], "drawn": torch.rand(3)[1:], "at": (1,)})
            if kind == "libraries":
                model.partial_fit(batch["id"][:, None] / 100, batch["id"] % 2, classes=[0, 1]), bar.update()
                words.transform(["some words"])
                weights += gang.all_reduce(model.intercept_)
            if kind == "best" and gang.step == 0:
                np.save(released + "-best.npy", weights)
        gang.all_gather(history)
    return (weights + (np.load(released + "-best.npy") if kind == "best" else 0)).tolist()

def fit_with_lightning(gang):
    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = torch.nn.Linear(1, 1)

        def training_step(self, batch):
            pause()
            loss = self.net(batch["id"].float().sin()[:, None]).square().mean()
            self.log("loss", loss, on_epoch=True, batch_size=1)
            self.log("shared", loss, on_epoch=True, sync_dist=True, batch_size=1)
            return loss

        def configure_optimizers(self):
            return torch.optim.Adam(self.parameters())

    drumline.lightning.Trainer(gang, 1, max_epochs=40).fit(model := Model())
    return [each.tolist() for each in model.parameters()]

kind, replicas, released = sys.argv[1:]
if kind in ("tensors", "lightning"):
    import torch
if kind == "libraries":
    from sklearn.feature_extraction.text import HashingVectorizer
    from sklearn.linear_model import SGDClassifier
    from tqdm import tqdm
if kind == "lightning":
    import drumline.lightning
    import lightning.pytorch as lightning
result = dl.train(fit, dl.range(100), workers=1 + (kind != "best"), replicas=int(replicas), max_restarts=0)
print(json.dumps(result.values))
"""


def start(make_cluster, kind):
    skip_without_file_guard()
    cluster = make_cluster(nodes=4, slots=1)
    return cluster, cluster.start(cluster.write(PROGRAM), kind, 2, cluster.work / "released")


def events(cluster, kind):
    return [each["text"] for each in cluster.json("events") if each["kind"] == kind]


@pytest.mark.parametrize("kind", NEEDS)
def test_replicas_last_through_epochs_and_take_over(make_cluster, kind):
    pytest.importorskip(NEEDS[kind])
    cluster, job = start(make_cluster, kind)
    try:
        # Its libraries load in the program, the members and the replicas in turn, so each has its own wait.
        cluster.wait_for_status(lambda status: status["gangs"], "the run")
        cluster.wait_for_status(lambda status: status["gangs"][0]["step"], "the first step")
        wait_for(lambda: len(events(cluster, "replica ready")) >= (1 if kind == "best" else 2), "replicas")
        if kind == "libraries":  # Each process's `rich`, which sklearn imports, has a random counter.
            assert not any("the library" in text for text in events(cluster, "copy started"))
        step = cluster.status()["gangs"][0]["step"]
        cluster.wait_for_status(lambda status: status["gangs"][0]["step"] > step + 110)
        cluster.kill(cluster.status()["gangs"][0]["members"][0]["node"])
        wait_for(lambda: events(cluster, "copy took over"), "a takeover")
    finally:
        print(cluster.cli("events").stdout)
    (released := cluster.work / "released").touch()
    values = json.loads(job.wait().stdout.splitlines()[-1])
    clean = cluster.run(cluster.write(PROGRAM), kind, 1, released)
    assert values == json.loads(clean.stdout.splitlines()[-1])


def test_a_csv_writer_on_a_file_that_is_not_appended_to_gets_no_replica(make_cluster):
    cluster, _ = start(make_cluster, "csv anew")
    assert "holds an open file" in wait_for(lambda: events(cluster, "replica missing"), "a refusal")[0]
