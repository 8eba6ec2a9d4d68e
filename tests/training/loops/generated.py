"""A seeded generator of ordinary training programs, as source text.

A program is a few habits from `habits/` in one layout. `$name` in a habit is a variable, which the program
keeps in a local, an attribute, a dict or a global. Each habit feeds the result, so any lost state shows.
"""

import importlib.util
import random
import re
import textwrap
import tomllib
from dataclasses import dataclass, replace
from pathlib import Path

ROWS, BATCH_SIZE, WORKERS, EPOCHS = 96, 6, 2, 4
STEPS = EPOCHS * ROWS // BATCH_SIZE // WORKERS
HAS_TORCH = importlib.util.find_spec("torch") is not None
HAS_SKLEARN = importlib.util.find_spec("sklearn") is not None


@dataclass
class Habit:
    name: str
    defs: str = ""  # At the module's top.
    set_up: str = ""
    below_track: str = ""
    top: str = ""  # Of each epoch.
    around: str = ""  # A `with` statement around the batch loop.
    step: str = ""  # May use `x`, `i` and `$loss`, and change `scale`.
    bottom: str = ""
    below: str = ""
    result: str = "None"
    tracks: str = ""  # The variables that the program may track.
    needs_set_up: bool = False  # Else the loop may run `set_up`.
    reshapes: bool = False  # Or uses up what it tracks. Either way it suits no warm start.


@dataclass
class Program:
    source: str
    kinds: list  # The names of its habits, loops and layout.
    suits_warm_start: bool
    suits_more_epochs: bool


def _habits(file):
    """Each habit gets variables of its own, apart from the model's."""
    text = Path(__file__).with_name("habits").joinpath(f"{file}.toml").read_text()
    habits = []
    for name, parts in tomllib.loads(text).items():
        own = r"\$(?!(?:w|loss|model|optimiser|scheduler)\b)(\w+)"
        parts["tracks"] = re.sub(r"\w+", r"$\g<0>", parts.get("tracks", ""))
        for part in parts.keys() - {"reshapes", "needs_set_up"}:
            parts[part] = re.sub(own, rf"$\1_of_{name.replace('-', '_')}", parts[part])
        habits.append(Habit(name, **parts))
    return habits


UPDATES, HABITS, SKLEARN_HABITS, TORCH_HABITS = map(_habits, ["updates", "python", "sklearn", "torch"])
EVERY_HABIT = UPDATES + HABITS + SKLEARN_HABITS * HAS_SKLEARN + TORCH_HABITS * HAS_TORCH
GRADIENT = "$loss = gang.all_reduce(np.array([np.mean((x * $w.sum() - 1) ** 2)]))[0]\n"
GRADIENT += "g = gang.all_reduce(np.cos(x.sum() + $w + np.arange(3)) * scale) * 0.05\n"
TORCH_SET_UP = """\
$model = nn.Sequential(nn.Linear(1, 4), nn.BatchNorm1d(4), nn.Dropout(0.2), nn.Linear(4, 1)).to({dtype})
$wrapped = {wrapped}
$optimiser = torch.optim.{optimiser}
$scheduler = torch.optim.lr_scheduler.{scheduler}"""
# Made before the habits' steps, since one of them may leave the step early.
AS_TENSOR = "torch.tensor(x, dtype=next($model.parameters()).dtype)[:, None]"
TORCH_STEP = """\
$loss = ($wrapped(inputs) - 3 * inputs).square().mean() * float(scale)
$loss.backward()
if {due}:
    {average}
    $optimiser.step()
    $optimiser.zero_grad({to_none})"""
LOOPS = {
    "for": "i = -1\nfor batch in BATCHES:\n    i += 1",
    "enumerate": "for i, batch in enumerate(BATCHES):",
    "progress inside": "for i, batch in enumerate(progress(BATCHES), 1):",
    "progress outside": "for i, batch in progress(enumerate(BATCHES)):",
    "tqdm": "from tqdm import tqdm as bar\nfor i, batch in enumerate(bar(BATCHES, file=io.StringIO())):",
    "while": "batches, i = BATCHES, 0\nwhile (batch := next(batches, None)) is not None:\n    i += 1",
    "try next": "batches, i = iter(BATCHES), 0\nwhile True:\n    try:\n        batch = next(batches)\n"
    "    except StopIteration:\n        break\n    i += 1",
    "operand": "batches, i = BATCHES, 0\nwhile True:\n    try:\n        i, batch = i + 1, next(batches)\n"
    "    except StopIteration:\n        break",
    "expression": "for i, batch in enumerate(dict(each) for each in BATCHES):",
    "jitter": "for i, batch in enumerate(jittered(BATCHES)):",
}
RARE_LOOPS = {
    "one ahead": "for i, batch in enumerate(one_ahead(BATCHES)):",
    "zip": "for i, batch in zip(range(99), BATCHES):",
    "islice": "for i, batch in enumerate(itertools.islice(BATCHES, 5)):",
    "list": "for i, batch in enumerate([each for each in BATCHES]):",
    "map": "for i, batch in enumerate(map(dict, BATCHES)):",
    "echo": "for i, batch in enumerate(echoed(BATCHES)):",
}
EPOCH_LOOPS = [
    "for epoch in gang.epochs(EPOCHS):\n    $turn = epoch.index",
    "for $turn, epoch in enumerate(gang.epochs(EPOCHS), 1):",
    "for epoch in progress(gang.epochs(EPOCHS)):\n    $turn = 1",
    "epochs = gang.epochs(EPOCHS)\nfor epoch in epochs:\n    $turn = epoch.index",
]
PRELUDE = """\
import argparse, array, collections, contextlib, contextvars, copy, csv, dataclasses, datetime, decimal, enum
import fractions, functools, hashlib, heapq, io, itertools, logging, os, pathlib, queue, random, sqlite3
import tempfile, threading, time, types, uuid, weakref
from collections import Counter, defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
import numpy as np

ended_with = {}  # What the variables that were tracked hold in the end.

class Meter:
    calls = 0
    def __init__(self, count=0):
        self.mean, self.count, self.first = 0.0, count, count
    def add(self, value):
        self.count += 1
        self.mean += (value - self.mean) / self.count
    @classmethod
    def bump(cls):
        cls.calls += 1
        return cls.calls

def churn(members, batch):
    members.update((batch['id'] * 8).tolist())
    members -= {8 * n for n in range(batch['id'][0] % 3, 96, 3)}
    members.add(members.pop() + 1 if members else 0)

def first(members):
    return 1 + next(iter(members)) % 7 / 7

def ticker():
    ticks = 0
    def tick():
        nonlocal ticks
        ticks += 1
        return ticks
    return tick

def progress(items):
    done = 0
    for item in items:
        yield item
        done += 1

def one_ahead(items):
    held = next(items)
    for item in items:
        yield held
        held = item
    yield held

def jittered(batches):
    rng, drift = np.random.default_rng(5), 0
    for batch in batches:
        drift += rng.integers(3)
        yield {'id': (batch['id'] + drift) % 96}

def echoed(batches):
    for batch in batches:
        yield batch
        if batch['id'][0] < 0:
            yield from [batch]

def number(value):
    return value.item()
"""
TORCH_PRELUDE = """\
import torch
from torch import nn
from torch.nn.utils import prune
from drumline.torch import average_gradients, init_process_group
"""
LAYOUTS = {
    "flat": """\
def fit(gang):
    SET_UP
    EPOCH_LOOP
        TOP
        BATCH_LOOP
        BOTTOM
    BELOW""",
    "guarded": """\
def fit(gang):
    with contextlib.ExitStack() as stack, np.errstate(all='ignore'):
        SET_UP
        stack.callback(int)
        try:
            EPOCH_LOOP
                TOP
                with contextlib.suppress(KeyboardInterrupt):
                    BATCH_LOOP
                BOTTOM
        finally:
            gang.report(done=1)
        BELOW""",
    "yielding": """\
def fit(gang):
    SET_UP
    def steps(epoch):
        SHARED
        BATCH_LOOP
    EPOCH_LOOP
        TOP
        for i, x, inputs in steps(epoch):
            pass
        BOTTOM
    BELOW""",
    "closure": """\
def fit(gang):
    SET_UP
    def run_epoch(epoch):
        SHARED
        BATCH_LOOP
        return i, x, inputs
    EPOCH_LOOP
        TOP
        i, x, inputs = run_epoch(epoch)
        BOTTOM
    BELOW""",
    "appending": """\
def fit(gang):
    SET_UP
    ends = defaultdict(list)
    def run_epoch(epoch):
        SHARED
        BATCH_LOOP
        return i, x, inputs
    EPOCH_LOOP
        TOP
        ends['epochs'].append(run_epoch(epoch))
        i, x, inputs = ends['epochs'][-1]
        BOTTOM
    BELOW""",
    "class": """\
class Trainer:
    def __init__(self, gang):
        SET_UP
    def run_epoch(self, gang, epoch):
        BATCH_LOOP
        return i, x, inputs
    def fit(self, gang):
        EPOCH_LOOP
            TOP
            i, x, inputs = self.run_epoch(gang, epoch)
            BOTTOM
        BELOW

def fit(gang):
    return Trainer(gang).fit(gang)""",
}


def program(seed, alone=False):
    """A module whose `fit(gang)` calls the global `fault(gang)` in each step and epoch.

    Seeds take the habits in turn, and add others unless `alone`.
    """
    rng, first = random.Random(seed), EVERY_HABIT[seed % len(EVERY_HABIT)]
    habits = [] if first in UPDATES else [first]
    if not alone:
        habits += [habit for habit in rng.sample(HABITS, rng.randint(2, 5)) if habit != first]
    if uses_torch := first in TORCH_HABITS:
        habits += [habit for habit in rng.sample(TORCH_HABITS, 1 - alone) if habit != first]
        model = _torch_model(rng, habits)
    else:
        update = first if first in UPDATES else UPDATES[0] if alone else rng.choice(UPDATES)
        model = replace(update, step=GRADIENT + update.step, result=f"$w, {update.result}")
    every = [model, *(_made_late(habit, rng) for habit in habits)]
    layout = rng.choice(list(LAYOUTS))
    tracked = [name[1:] for habit in every for name in habit.tracks.split() if rng.random() < 0.6]
    track = f"gang.track({', '.join(f'{name}=${name}' for name in tracked)})"
    loop = rng.choice(list(RARE_LOOPS if rng.random() < 0.12 and not alone else LOOPS))
    # Habits that use the loss come after the model's step, and the others before it.
    steps = sorted(every, key=lambda habit: 1 if habit is model else 2 * ("$loss" in habit.step))
    body = ["fault(gang)", f"x = batch['id'] / {ROWS}", "scale = 1 + $turn / 9"]
    body += [f"inputs = {AS_TENSOR if uses_torch else 'x'}", *(habit.step for habit in steps)]
    header = (LOOPS | RARE_LOOPS)[loop].replace("BATCHES", f"epoch.batches({BATCH_SIZE})")
    body += ["yield i, x, inputs"] * (layout == "yielding")
    batch_loop = f"{header}\n{_indented(body, '    ')}"
    for statement in filter(None, (habit.around for habit in every)):
        batch_loop = f"{statement}\n{_indented([batch_loop], '    ')}"
    namespace = "argparse.Namespace" if seed % 2 else "types.SimpleNamespace"
    holders = "self.state = {}" if layout == "class" else f"self = {namespace}(state={{}})"
    parts = {
        "SET_UP": [holders, *(habit.set_up for habit in every), track, *(h.below_track for h in every)],
        "EPOCH_LOOP": [rng.choice(EPOCH_LOOPS)],
        "TOP": [habit.top for habit in reversed(every)],
        "BATCH_LOOP": [batch_loop],
        "BOTTOM": ["fault(gang)", *(habit.bottom for habit in every)],
        "BELOW": ["fault(gang)", *(habit.below for habit in every)],
    }
    parts["BELOW"] += [track.replace("gang.track", "ended_with.update")]
    parts["BELOW"] += [f"return epoch.index, $loss, {', '.join(habit.result for habit in every)}"]
    text = re.sub(
        rf"^( +)({'|'.join(parts)})$", lambda m: _indented(parts[m[2]], m[1]), LAYOUTS[layout], flags=re.M
    )
    defs = [PRELUDE, TORCH_PRELUDE * uses_torch, *(habit.defs for habit in every), f"EPOCHS = {EPOCHS}"]
    stops = any("break" in habit.top + habit.bottom for habit in every)
    return Program(
        "\n\n".join([*filter(None, defs), _placed(text, layout, rng)]),
        [*(habit.name for habit in every), loop, layout],
        suits_warm_start=bool(tracked) and not stops and not any(habit.reshapes for habit in every),
        suits_more_epochs=not stops and not any(habit.below for habit in every),
    )


def _made_late(habit, rng):
    """Sometimes the loop makes the habit's objects, which are then saved by value."""
    [when] = rng.choices(["set-up", "the first epoch", "each epoch"], [6, 2, 2])
    if when == "set-up" or not habit.set_up or habit.below_track or habit.needs_set_up:
        return habit
    made = habit.set_up
    if when == "the first epoch":
        made = f"if not epoch.index:\n{_indented([made], '    ')}"
    return replace(habit, name=f"{habit.name} in {when}", set_up="", top=f"{made}\n{habit.top}", tracks="")


def _torch_model(rng, habits):
    choices = {
        "dtype": ["torch.float32", "torch.float64"],
        "optimiser": ["Adam($model.parameters(), 0.01)", "SGD($model.parameters(), 0.01, momentum=0.9)"],
        "scheduler": ["StepLR($optimiser, 1, 0.7)", "CosineAnnealingLR($optimiser, 9)"],
        "due": ["True", "i % 3 == 2", "gang.step % 5 == 4"],
        "to_none": ["True", "False"],
    }
    chosen = {name: rng.choice(options) for name, options in choices.items()}
    # DDP averages the parameters that it was given, in each backward pass.
    ddp = rng.random() < 0.3 and not any(habit.reshapes or habit.name == "freezing" for habit in habits)
    chosen["wrapped"] = "nn.parallel.DistributedDataParallel($model)" if ddp else "$model"
    weight = "" if chosen["due"] == "True" else ", weight=gang.rank + 1"
    chosen["average"] = "pass" if ddp else f"average_gradients(gang, $model{weight})"
    return Habit(
        "DDP" if ddp else "average_gradients",
        set_up="init_process_group(gang)\n" * ddp + TORCH_SET_UP.format(**chosen),
        step=TORCH_STEP.format(**chosen),
        bottom="$scheduler.step()",
        result="$model.state_dict()",
        tracks="$model $optimiser $scheduler",
    )


def _indented(pieces, margin):
    return textwrap.indent("\n".join(filter(None, pieces)), margin)


def _placed(text, layout, rng):
    """Choose where each variable lives."""
    names = sorted(set(re.findall(r"\$(\w+)", text)))
    homes = ["self.{}", "self.state['{}']", "global_{}"] + ["local_{}"] * 6 * (layout != "class")
    places = {name: rng.choice(homes).format(name) for name in names}
    # Where two variables hold the weights, the tracked name follows its namesake.
    text = re.sub(r"\bw=\$w\b", re.findall(r"\w+", places.get("w", "w"))[-1] + "=$w", text)
    text = re.sub(r"\$(\w+)", lambda m: places[m[1]], text)
    if own := ", ".join(place for place in places.values() if place.startswith("local_")):
        # A `nonlocal` needs a binding in the outer function, which a bare annotation gives.
        bindings = "".join(f"    {name}: object\n" for name in own.split(", "))
        text = re.sub(r"    def (run_epoch|steps)\(epoch\):", lambda m: bindings + m[0], text)
    text = text.replace("SHARED", f"nonlocal {own}" if own else "pass")
    if shared := ", ".join(place for place in places.values() if place.startswith("global_")):
        text = re.sub(r"^( *)def .*:$", rf"\g<0>\n\1    global {shared}", text, flags=re.M)
    return text + '\n__sent__ = ["*"]\n'
