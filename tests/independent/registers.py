"""The submitted programs of the third load, which write Delta tables and kept rows, and train on them.

Each of six *registers* holds a list of tags. A write adds one fresh tag, so a write that is lost, made
twice, made in part or made over another's shows in the rows themselves.
"""

import contextlib
import functools
import json
import os
import random
import secrets
import sys
import time
from pathlib import Path

import numpy as np
import polars as pl
import psutil
from program import connect, declare, digest, note, with_its_calls

import drumline as dl

ROWS, BASE_ROWS, WORKERS, DAYS = 3000, 18_000, 4, 1
TABLES = "append", "merge", "overwrite", "s3_append", "s3_merge"
REGISTERS = *TABLES, "keep"
SHAPES = {
    "plain": {},
    "range": {"slots_per_worker": (1, 3)},
    "shared": {"min_workers": 2},
    "replicas": {"replicas": 2},
}
RESTLESS = {"restless": {"slots_per_worker": (1, 3)}, "restless-shared": {"min_workers": 2}}


def slowly(frame):
    time.sleep(0.05)  # Leaves time for a fault to fall in the write.
    return frame


def fresh(tags, count=ROWS):
    rows = dl.range(count, blocks=4).with_columns(part=pl.col("id") % 3, tags=pl.lit(tags))
    return rows.map_batches(slowly)


def extended(rows, tag):
    return rows.with_columns(pl.col("tags") + f" {tag}").map_batches(slowly)


def place(register, folder):
    """A table's path, and the options that reach it."""
    if register.startswith("s3_"):
        return f"s3://lake/{register}", {"storage_options": json.loads((folder / "s3.json").read_text())}
    return folder / register, {}


def opened(register, folder):
    path, options = place(register, folder)
    return dl.kept(f"{folder.name}/keep") if register == "keep" else dl.read_delta(path, **options)


def content(register, rows):
    """The tags of a register's frame, or None if its rows are not those of whole writes."""
    if register == "overwrite":  # Only one partition is ever replaced.
        others = rows.filter(pl.col("part") != 1)
        if sorted(others["id"]) != [n for n in range(ROWS) if n % 3 != 1] or set(others["tags"]) != {"first"}:
            return None
        rows = rows.filter(part=1)
    ids = range(1, ROWS, 3) if register == "overwrite" else range(ROWS)
    groups = rows.partition_by("tags", as_dict=True)
    if any(sorted(each["id"]) != list(ids) for each in groups.values()):
        return None
    if register.endswith("append"):
        return sorted(tags for (tags,) in groups)
    return next(iter(groups))[0].split() if len(groups) == 1 else None


def write(register, folder, tag):
    """The call that adds a tag, as a function and its arguments."""
    path, options = place(register, folder)
    if register.endswith("append"):
        return functools.partial(fresh(tag).write_delta, path, mode="append", **options)
    rows = opened(register, folder)
    if register.endswith("merge"):
        return functools.partial(extended(rows, tag).write_delta, path, mode="merge", on="id", **options)
    if register == "overwrite":
        rows = extended(rows.filter(part=1), tag)
        return functools.partial(rows.write_delta, path, mode="overwrite", partitions={"part": [1]})
    return functools.partial(extended(rows, tag).keep, f"{folder.name}/keep", days=DAYS, exists="replace")


def base(rows):
    return rows.with_columns(x=pl.concat_arr([pl.col("id").hash(n) for n in range(32)]))


def set_up(record, folder, key, epochs):
    for path, options in (place(register, folder) for register in TABLES):
        fresh("first").write_delta(path, partition_by="part", **options)
    fresh("first").keep(f"{folder.name}/keep", days=DAYS)
    rows = base(dl.range(BASE_ROWS, blocks=8)).keep(f"{folder.name}/base", days=DAYS)
    for count in {1, int(epochs)}:
        name = key if count == int(epochs) else key.replace("-clean", "-short-clean")
        run = dl.train(functools.partial(fit, count, 0), rows, workers=WORKERS, name=name)
        note(record, "model", key=name, shape="plain", epochs=count, values=run.values)


def census(gang):
    seen, tags = np.zeros((2, ROWS), np.int64), set()
    for epoch in gang.epochs(2):
        for batch in epoch.batches(50):
            np.add.at(seen[epoch.index], batch["id"], 1)
            tags.update(map(str, batch["tags"]))
            time.sleep(0.02)
    return {"times": np.unique(gang.all_reduce(seen)).tolist(), "tags": sorted(tags)}


def attempt():
    return int(os.environ["DRUMLINE_ATTEMPT"])


def aim(record, machine, what):
    """Tells the rig, which aims faults at that machine or at the leader."""
    (draft := Path(record, secrets.token_hex(8))).write_text(f"{machine} {what}")
    draft.replace(Path(record, "writing"))


def night(record, folder, key, number):
    """Nights of one number race for one name, and all nights race for the registers."""
    say = functools.partial(note, record, key=key)

    def step(name, fn, repeatable=True):
        @dl.step(repeatable=repeatable, name=name)
        def noted(done):
            facts = {"job": os.environ["DRUMLINE_JOB"], "attempt": attempt()}
            say("step began", step=name, token=done.get("token"), done=list(done), **facts)
            return fn(done)

    def draw_fire(step):
        say("calling", step=step, attempt=attempt())
        aim(record, os.environ["DRUMLINE_NODE"], step)

    def store(register, done):
        say("stored", register=register, tag=(tag := f"{key}.{secrets.token_hex(3)}"))
        with_its_calls(lambda: draw_fire(register))
        call = write(register, folder, tag)
        return dl.later(call.func, *call.args, **call.keywords)

    def train_and_claim(done):
        name = f"{folder.name}/claim{number}"
        with_its_calls(lambda: draw_fire("calls"))
        return {
            "run": dl.later(dl.train, census, done["keep"], workers=2, name=key, checkpoint_every=5),
            "claim": dl.later(fresh(key).keep, name, days=DAYS, exists="reuse"),
        }

    def report(done):
        frames = {"own": done["keep"].collect(), "claim": done["calls"]["claim"].collect()}
        tags = {name: content("keep", frame) for name, frame in frames.items()}
        say("night", number=number, values=done["calls"]["run"].values, **tags)

    step("token", lambda done: secrets.token_hex(4))
    for register in REGISTERS:
        step(register, functools.partial(store, register))
    step("announce", lambda done: (draw_fire("announce"), time.sleep(1)), repeatable=False)
    step("calls", train_and_claim)
    step("report", report)


def is_sluggish():
    """The rig's machines take turns at being slow, which makes a gang leave them."""
    return os.environ.get("MACHINE") == f"m{int(time.time() / 15) % 5}"


def tell_seat(gang):
    """A member's forks are the helpers on its further slots."""
    own, width = psutil.Process(), 1
    for child in own.children():
        with contextlib.suppress(psutil.Error):
            width += child.cmdline() == own.cmdline()
    seat = {"generation": gang.generation, "step": gang.step, "rank": gang.rank, "width": width}
    print("seat", json.dumps(seat | {"node": os.environ.get("MACHINE")}))


def make_restless(record):
    """A gang restarts by choice only to leave a far slower node. This one soon leaves any."""
    from drumline.training.driver import steering
    from drumline.training.driver.replicas import slow_teams, state

    def due(self, teams):
        return {teams[int(time.time() / 10) % len(teams)]: slow_teams.Pace(1, 0.1)}

    def find_no_room(self, free):
        self._refused_s = self._now_s
        for team in self.teams:
            team.refusal = state.TOO_FEW_SLOTS

    def leave_by_restart(self, nodes, real=state.ReplicasState._leave_by_restart):
        real(self, nodes)
        if self.restart:
            aim(record, random.choice(self.teams).leader.node, "layout")

    def has_settled(self, real=state.ReplicasState.nodes_to_restart_without):
        return real(self) if self._now_s > 3 else []

    slow_teams.SlowTeams.due, state.timing.CHECK_AGAIN_S, steering.SHORTEST_REST_S = due, 2, 0
    state.ReplicasState._replace_slow, state.ReplicasState._leave_by_restart = find_no_room, leave_by_restart
    state.ReplicasState.nodes_to_restart_without = has_settled


def fit(epochs, pace_s, gang):
    """It writes nothing down, since a rank that appends to a file is never moved."""
    weights, seen = np.zeros(32), np.zeros((epochs, BASE_ROWS), np.int8)
    gang.track(weights=weights)
    wrong_sums = 0

    def sums(rows):
        x = rows["x"] / 2.0**64
        return np.append(np.sin(x @ weights + np.random.random(len(x))) @ x, len(x))

    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(8):
            time.sleep(pace_s * (5 if is_sluggish() else 1))
            total = gang.map_reduce(sums, batch, 2)
            places = np.zeros((2, gang.size), np.int64)
            places[:, gang.rank] = gang.step + 1, len(batch["id"])
            steps, counts = gang.all_reduce(places)
            wrong_sums += int((steps != gang.step + 1).any() or counts.sum() != total[-1])
            weights[:] = 0.99 * weights + total[:-1] / total[-1]
            np.add.at(seen[epoch.index], batch["id"], 1)
            if gang.step % (10 if pace_s else 500) == 5:
                tell_seat(gang)
    times = np.unique(gang.all_reduce(seen.astype(np.int64))).tolist()
    return {"bits": digest(np.append(weights, seen)), "times": times, "wrong_sums": wrong_sums}


def model(record, folder, key, shape, epochs, pace_s):
    def run():
        rows, options = dl.kept(f"{folder.name}/base"), (SHAPES | RESTLESS)[shape]
        if shape in RESTLESS:
            with_its_calls(lambda: make_restless(record), always=True)
        fn = functools.partial(fit, int(epochs), float(pace_s))
        return dl.later(dl.train, fn, rows, workers=WORKERS, name=key, **options)

    declare(record, "run", run)

    @dl.step(repeatable=True)
    def report(run):
        note(record, "model", key=key, shape=shape, epochs=int(epochs), values=run.values)


if __name__ == "__main__":
    record, folder, program, *words = sys.argv[1:]
    connect()
    {"set_up": set_up, "night": night, "model": model}[program](record, Path(folder), *words)
