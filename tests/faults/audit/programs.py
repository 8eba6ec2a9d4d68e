"""The programs under audit. Each process appends what it sent and got back to its own file in $RECORD.

That may name variables of the machine, as in `$AUDIT_RECORD/night`.
"""

import json
import os
import secrets
import sys
import time
import zlib

import numpy as np

import drumline as dl

EPOCHS, BATCH, MODULUS, SAVE_EVERY = 3, 6, 1_000_003, 300


def in_record(name):
    return os.path.join(os.path.expandvars(os.environ["RECORD"]), name)


def note(kind, **fields):
    entry = {"kind": kind, "machine": os.environ.get("AUDIT_NODE"), "pid": os.getpid(), "group": os.getsid(0)}
    os.makedirs(in_record(""), exist_ok=True)
    with open(in_record(f"{os.getpid()}.jsonl"), "a") as file:
        file.write(json.dumps(entry | {"at": time.time(), **fields}) + "\n")


def is_set(switch):
    return os.path.exists(in_record(switch)) or switch in os.environ.get("SWITCHES", "").split()


def dawdle():
    """The nodes in $SLUGGISH take turns at being slow, which gets them replaced."""
    nodes = os.environ.get("SLUGGISH", "").split()
    is_sluggish = nodes and nodes[int(time.time() / 12) % len(nodes)] == os.environ.get("AUDIT_NODE")
    time.sleep(float(os.environ["DELAY"]) * (4 if is_sluggish else 1))


def token(generation, step, rank, ids):
    return zlib.crc32(repr((generation, step, rank, ids)).encode())


def weight(ids, key):
    """Exact in a float, so the judge can add it up in any order."""
    return int(((np.asarray(ids, np.int64) * 7919 + key) ** 2 % MODULUS).sum())


def payload(ids):
    return (ids[:, None] + 1) * (np.arange(int(os.environ["NUMBERS"])) + 11) ** 5 * 2654435761


def widen(frame):
    return frame.with_columns(x=payload(frame["id"].to_numpy()))


def save(generation, step):
    if is_set("hesitate"):
        note("saving", step=step)
        time.sleep(0.2)
    with open(in_record("saved"), "w") as file:
        file.write(str(step))
    note("wrote", generation=generation, step=step)


def fit(gang):
    model, history = np.zeros(3), {"generations": ""}
    gang.track(model=model, history=history)
    note("began", rank=gang.rank, life=gang.broadcast(secrets.token_hex(4)), step=gang.step)
    own = 0

    def sums_of(rows):
        rounded = (np.sqrt(rows["id"] + model[1]) % 1).sum() + np.random.random()  # Alike on any processor.
        return np.array([len(rows["id"]), weight(rows["id"], int(model[0])), rounded])

    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(BATCH):
            if is_set("slow"):
                dawdle()
            ids, key = batch["id"].tolist(), int(model[0])
            sent = np.zeros((int(os.environ["WIDTH"]), gang.size))  # Every slice has each rank's token.
            sent[:, gang.rank] = token(gang.generation, gang.step, gang.rank, ids)
            own = (own * 31 + sum(ids) + int(np.random.randint(100))) % MODULUS
            where = {"rank": gang.rank, "generation": gang.generation, "step": gang.step}
            is_whole = bool((batch["x"] == payload(batch["id"])).all())
            note("took", **where, epoch=epoch.index, ids=ids, is_whole=is_whole)
            sums = gang.map_reduce(sums_of, batch, 2)
            summed = gang.all_reduce_async(sent).wait() if gang.step % 3 else gang.all_reduce(sent)
            tokens = [summed.min(0).tolist(), summed.max(0).tolist()]
            if gang.step % 50 == 49:  # Rows of its own, and an object that takes many frames.
                own += int(gang.map_reduce(sums_of, {"id": np.arange(own % 9)}, 2)[1])
                own += zlib.crc32(gang.broadcast(b"%d" % own * 200_000, root=gang.step % gang.size))
            if is_spoilt := is_set(f"spoil-{os.getpid()}"):
                note("spoilt", **where)
            owns = gang.all_reduce(np.array([own + is_spoilt]))
            model[:] = (key * 31 + sums[1] + owns[0]) % MODULUS, model[1] / 2 + sums[2], model[2] + sums[0]
            if not history["generations"].rpartition(" ")[2].startswith(f"{gang.generation}@"):
                history["generations"] += f" {gang.generation}@{gang.step}"
            note("got", **where, key=key, sums=sums.tolist(), tokens=tokens, model=model.tolist(), **history)
            if gang.step % 20 == 0:
                gang.report(key=model[0])
            if gang.rank == 0 and gang.step % SAVE_EVERY == SAVE_EVERY - 1 and is_set("save"):
                save(gang.generation, gang.step)
        own += int(gang.all_reduce(np.array([sum(each["id"].sum() for each in gang.validation(8))]))[0])
    note("left", rank=gang.rank)
    time.sleep(is_set("slow"))
    gang.barrier()
    note("ended", rank=gang.rank)
    return model.tolist(), own, history["generations"]


def call_once(key):
    """`dl.once` must refuse this if an earlier process began it, and only then."""

    def draw():
        note("called", key=key)
        return secrets.token_hex(4)

    note("calling", key=key)
    try:
        note("called twice", key=key, values=[dl.once(key, draw) for _ in range(2)])
    except dl.ResumeError:
        note("refused", key=key)


def declare_draw(key, sleep_s=0, not_before=0):
    @dl.step(repeatable=True, name=key)
    def draw(done):
        asked_at = time.time()
        note_results(done)
        for each in [*list(done)[-1:], key]:
            call_once(each)
        time.sleep(max(sleep_s, not_before - time.time()))
        note("drew", key=key, value=(value := secrets.token_hex(4)), asked_at=asked_at)
        return value


def note_results(done):
    for key, value in done.items():
        if isinstance(value, str):
            note("once", key=key, value=value)


def ledger(count, seconds):
    """Many steps, so that some meet a fault."""
    began = time.time()
    for key in range(int(count)):
        declare_draw(str(key), sleep_s=0.3, not_before=began + float(seconds) * (key + 1) / int(count))

    @dl.step(repeatable=True)
    def report(done):
        note_results(done)
        note("counted", values=list(done.values()))


def train(name, workers, steps, replicas, resume=""):
    declare_draw("draw")

    @dl.step(repeatable=True)
    def run(done):
        note_results(done)
        rows = dl.range(int(workers) * BATCH * int(steps) // EPOCHS - 5, blocks=12)
        rows = rows.map_batches(widen).repartition(16)
        options = {
            "workers": int(workers),
            "replicas": int(replicas),
            "resume": bool(resume),
            "max_restarts": 30,
        }
        options["checkpoint_every"] = int(os.environ["CHECKPOINT_EVERY"]) or None
        options["unchecked"] = [in_record("")]  # A restart must leave the evidence as it is.
        return dl.later(dl.train, fit, rows, name=name, validation=dl.range(400), **options)

    @dl.step(repeatable=True)
    def report(run, done):
        note_results(done)
        note("trained", values=run.values, steps=run.steps, metrics=run.metrics.rows())


def load(name):
    saved = dl.load_checkpoint(name, running=True)
    note("loaded", step=saved.step, model=saved.state["model"].tolist(), **saved.state["history"])


def watch(name):
    while True:
        try:
            load(name)
        except dl.Error as error:  # There is none yet, or its holders are away.
            note("refused", error=repr(error))
        time.sleep(0.2)


def urgent(workers):
    @dl.step(repeatable=True)
    def run():
        note("urged")
        return dl.later(dl.train, lambda gang: int(gang.all_reduce(np.ones(1))[0]), workers=int(workers))

    @dl.step(repeatable=True)
    def report(run):
        note("urgent", values=run.values)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
