"""A seeded generator of ordinary training programs, as source text.

A program is a few habits in one layout. `$name` in a habit is a variable, which the program keeps in a
local, an attribute, a dict or a global. Each habit feeds the result, so any state that is lost shows.
"""

import importlib.util
import random
import re
import textwrap
from dataclasses import dataclass

ROWS, BATCH_SIZE, WORKERS, EPOCHS = 96, 6, 2, 4
STEPS = EPOCHS * ROWS // BATCH_SIZE // WORKERS
HAS_TORCH = importlib.util.find_spec("torch") is not None


@dataclass
class Habit:
    set_up: str = ""
    below_track: str = ""
    top: str = ""  # Of each epoch.
    step: str = ""  # May use `x`, `i` and `$loss`, and change `scale`.
    bottom: str = ""
    below: str = ""
    result: str = "None"
    tracks: str = ""  # The variables that the program may track.


GRADIENT = "$loss = gang.all_reduce(np.array([np.mean((x * $w.sum() - 1) ** 2)]))[0]\n"
GRADIENT += "g = gang.all_reduce(np.cos(x.sum() + $w + np.arange(3))) * scale * 0.05\n"
NUMPY_UPDATES = [
    Habit("$w = np.zeros(3)", step="$w -= g", tracks="w"),
    Habit("$w = np.zeros(3)\n$w0 = $w", step="$w = $w - g + 0.01 * $w0", result="$w0", tracks="w"),
    Habit("$w = np.zeros(3, np.float32)", step="$w = $w - g.astype(np.float64)", tracks="w"),
    Habit("$flat = np.zeros(5)\n$w = $flat[1:4]", step="$w -= g", result="$flat", tracks="flat"),
    Habit("$w = np.zeros(3)", top="$head = $w[:2]", step="$head -= g[:2]", tracks="w"),
    Habit("$w = np.zeros(3)\n$v = None", step="$v = g if $v is None else 0.9 * $v + g\n$w -= $v", tracks="w"),
    Habit(
        "$w = np.zeros(3)\n$sum = np.zeros(3)",
        step="$sum += g\nif i % 3 == 2:\n    $w -= $sum\n    $sum[:] = 0",
        tracks="w sum",
    ),
    Habit("$w = np.ones(3)\n$solver = Momentum($w)", step="$solver.step(g)", tracks="w"),
]
TORCH_SET_UP = """\
$model = nn.Sequential(nn.Linear(1, 4), nn.BatchNorm1d(4), nn.Dropout(0.2), nn.Linear(4, 1)).to({dtype})
$optimiser = torch.optim.{optimiser}
$scheduler = torch.optim.lr_scheduler.{scheduler}"""
TORCH_STEP = """\
inputs = torch.tensor(x, dtype={dtype})[:, None]
$loss = ($model(inputs) - 3 * inputs).square().mean() * float(scale)
$loss.backward()
if {due}:
    average_gradients(gang, $model)
    $optimiser.step()
    $optimiser.zero_grad({to_none})"""
TORCH_HABITS = [
    Habit("$kept = copy.deepcopy($model)", step="blend($kept, $model)", result="$kept.state_dict()"),
    Habit(bottom="$kept = copy.deepcopy($model.state_dict())", below="$model.load_state_dict($kept)"),
    Habit(top="$running = 0.0", step="$running += $loss", result="$running"),
    Habit(
        below_track="$lr = $optimiser.param_groups[0]['lr']",
        top="$optimiser.param_groups[0]['lr'] = $lr / (1 + epoch.index)",
    ),
    Habit(
        top="if epoch.index:\n    prune.l1_unstructured($model[0], ['weight', 'bias'][epoch.index % 2], 1)"
    ),
    Habit(
        top="if epoch.index == 1:\n    $model.register_buffer('seen', torch.zeros(1))",
        step="if epoch.index:\n    $model.seen += 1",
    ),
    Habit(top="$model.train()", bottom="$model.eval()\n$score = $model(inputs)", result="$score"),
    Habit(top="$model[0].requires_grad_(epoch.index != 1)\nif epoch.index == 1:\n    $model[0].zero_grad()"),
    Habit(top="if epoch.index == 1:\n    $optimiser = torch.optim.AdamW($model.parameters(), 0.01)"),
]
HABITS = [
    Habit("$count = 0", step="$count += 1\nscale *= min(1, $count / 20)", result="$count"),
    Habit("$rate = 1.0", top="$rate *= 0.8", step="scale *= $rate"),
    Habit("$decay = 1.0", step="scale *= $decay", bottom="$decay /= 2"),
    Habit("$rng = np.random.default_rng(gang.rank)", step="scale *= $rng.uniform(0.5, 1)", tracks="rng"),
    Habit(top="$draw = random.Random(epoch.index)", step="scale *= $draw.random()"),
    Habit(step="scale *= random.random() + np.random.random()"),
    Habit("$rows = []", step="$rows.append(x)", below="$rows = np.concatenate($rows)", result="$rows"),
    Habit("$seen = set()", step="$seen.update(batch['id'].tolist())", result="sorted($seen)", tracks="seen"),
    Habit("$ids = set()", step="churn($ids, batch)\nscale *= first($ids)", result="list($ids)", tracks="ids"),
    Habit(
        "$tags = {'open': set()}",
        step="$tags['open'] ^= {f'tag {n % 23}' for n in batch['id']} | {f'step {gang.step}'}",
        bottom="$tags[epoch.index] = [$tags['open'].pop(), frozenset($tags['open'])]",
        result="repr($tags)",
        tracks="tags",
    ),
    Habit(top="$due = {0.5}", step="churn($due, batch)\nscale *= first($due)", result="list($due)"),
    Habit("$met = frozenset()", step="$met = $met | frozenset(x.tolist())", result="sum($met), list($met)"),
    Habit("$crowd = {Meter(0), Meter(1), Meter(2)}", step="scale *= feed($crowd, x[0])"),
    Habit("$window = deque(maxlen=3)", step="$window.append(x[0])\nscale *= np.mean($window)"),
    Habit("$bins = defaultdict(list)", step="$bins[i % 2].append(x[0])", result="$bins", tracks="bins"),
    Habit("$digits = Counter()", step="$digits.update(batch['id'] % 3)", result="$digits", tracks="digits"),
    Habit("$all = []", "", "$meter = Meter()", "$meter.add(x[0])", "$all.append($meter.mean)", result="$all"),
    Habit(
        "$knobs = {'gain': 1.0}",
        "$gain = $knobs['gain']",
        step="$knobs['gain'] *= 0.9\nscale *= $gain",
        tracks="knobs",
    ),
    Habit("$used = np.zeros(1)", top="if $used[0] > 17:\n    break", step="$used += 1", tracks="used"),
    Habit(top="if gang.step > 18:\n    break"),
    Habit("$tick = ticker()", step="scale *= 1 + $tick() % 3"),
    Habit(top="$lap = ticker()", step="scale *= 1 + $lap() % 2"),
    Habit(step="scale *= 1 + Meter.bump() % 2"),
    Habit("$cycle = iter(range(999))", step="scale *= 1 + next($cycle) % 4"),
    Habit("$noise = waves()", step="scale *= next($noise)"),
    Habit("$log = open(os.devnull, 'w')", step="print(i, file=$log)", below="$log.close()"),
    Habit(top="$file = open(os.devnull, 'w')", step="$file.write('.')", bottom="$file.close()"),
    Habit("$pool = ThreadPoolExecutor(1)", step="scale *= $pool.submit(abs, -0.9).result()"),
    Habit("$table = np.linspace(1, 2, 200_000)", step="scale *= $table[i]"),
    Habit("$small = np.int8(0)", step="$small = ($small + np.int8(3)) % np.int8(7)", result="$small"),
    Habit("$trace = []", bottom="$trace.append((epoch.index, i, number($loss)))", result="$trace"),
    Habit(top="$boost = 1 + $last if epoch.index else 1", step="scale *= $boost", bottom="$last = x[0]"),
    Habit("$budget = 0", top="if $budget >= 19:\n    break", step="$budget += 1", result="$budget"),
    Habit(
        "$best, $bad = np.inf, 0",
        bottom="value = gang.all_reduce(np.array([x[0]]))[0]\n"
        "$best, $bad = (value, 0) if value < $best else ($best, $bad + 1)\nif $bad == 2:\n    break",
        result="$best",
    ),
]
LOOPS = [
    "i = -1\nfor batch in BATCHES:\n    i += 1",
    "for i, batch in enumerate(BATCHES):",
    "for i, batch in enumerate(progress(BATCHES), 1):",
    "for i, batch in progress(enumerate(BATCHES)):",
    "batches, i = BATCHES, 0\nwhile (batch := next(batches, None)) is not None:\n    i += 1",
    "for i, batch in enumerate(dict(each) for each in BATCHES):",
]
RARE_LOOPS = [
    "for i, batch in enumerate(one_ahead(BATCHES)):",
    "for i, batch in zip(range(99), BATCHES):",
    "for i, batch in enumerate(itertools.islice(BATCHES, 5)):",
    "for i, batch in enumerate([each for each in BATCHES]):",
]
EPOCH_LOOPS = [
    "for epoch in gang.epochs(EPOCHS):\n    $turn = epoch.index",
    "for $turn, epoch in enumerate(gang.epochs(EPOCHS), 1):",
    "for epoch in progress(gang.epochs(EPOCHS)):\n    $turn = 1",
]
PRELUDE = """\
import copy, itertools, os, random, types
from collections import Counter, defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
import numpy as np

class Momentum:
    def __init__(self, weights):
        self.weights, self.velocity = weights, 0
    def step(self, gradient):
        self.velocity = 0.5 * self.velocity + gradient
        self.weights -= self.velocity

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

def feed(meters, value):
    for meter in meters:
        meter.add(value * meter.first)
    return 1 + max(meter.mean * meter.count for meter in meters) / 99

def ticker():
    ticks = 0
    def tick():
        nonlocal ticks
        ticks += 1
        return ticks
    return tick

def waves():
    phase = 0
    while True:
        phase += 1
        yield 1 + np.sin(phase) / 2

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

def number(value):
    return value.item()
"""
TORCH_PRELUDE = """\
import torch
from torch import nn
from torch.nn.utils import prune
from drumline.torch import average_gradients

def blend(kept, model):
    for ours, theirs in zip(kept.parameters(), model.parameters()):
        ours.data = 0.9 * ours.data + 0.1 * theirs.data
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


def program(seed):
    """The source of a module whose `fit(gang)` calls the global `fault(gang)` in each step and epoch."""
    rng = random.Random(seed)
    uses_torch = rng.random() < 0.3 and HAS_TORCH
    model = _torch_model(rng) if uses_torch else _numpy_model(rng)
    habits = rng.sample(HABITS, rng.randint(2, 6))
    if uses_torch:
        habits += rng.sample(TORCH_HABITS, 1)
    every = [model, *habits]
    layout = rng.choice(list(LAYOUTS))
    tracked = [name for habit in every for name in habit.tracks.split() if rng.random() < 0.6]
    track = f"gang.track({', '.join(f'{name}=${name}' for name in tracked)})"
    loop = rng.choice(RARE_LOOPS if rng.random() < 0.12 else LOOPS)
    # Habits that use the loss come after the model's step, and the others before it.
    steps = sorted(every, key=lambda habit: 1 if habit is model else 2 * ("$loss" in habit.step))
    body = ["fault(gang)", f"x = inputs = batch['id'] / {ROWS}", "scale = 1 + $turn / 9"]
    body += [habit.step for habit in steps]
    holders = "self.state = {}" if layout == "class" else "self = types.SimpleNamespace(state={})"
    parts = {
        "SET_UP": [holders, *(habit.set_up for habit in every), track, *(h.below_track for h in every)],
        "EPOCH_LOOP": [rng.choice(EPOCH_LOOPS)],
        "TOP": [habit.top for habit in reversed(every)],
        "BATCH_LOOP": [loop.replace("BATCHES", f"epoch.batches({BATCH_SIZE})"), _indented(body, "    ")],
        "BOTTOM": ["fault(gang)", *(habit.bottom for habit in every)],
        "BELOW": ["fault(gang)", *(habit.below for habit in every)],
    }
    parts["BELOW"] += [f"return epoch.index, $loss, {', '.join(habit.result for habit in every)}"]
    text = re.sub(
        rf"^( +)({'|'.join(parts)})$", lambda m: _indented(parts[m[2]], m[1]), LAYOUTS[layout], flags=re.M
    )
    return PRELUDE + TORCH_PRELUDE * uses_torch + f"\nEPOCHS = {EPOCHS}\n\n" + _placed(text, layout, rng)


def _numpy_model(rng):
    update = rng.choice(NUMPY_UPDATES)
    return Habit(**vars(update) | {"step": GRADIENT + update.step, "result": f"$w, {update.result}"})


def _torch_model(rng):
    choices = {
        "dtype": ["torch.float32", "torch.float64"],
        "optimiser": ["Adam($model.parameters(), 0.01)", "SGD($model.parameters(), 0.01, momentum=0.9)"],
        "scheduler": ["StepLR($optimiser, 1, 0.7)", "CosineAnnealingLR($optimiser, 9)"],
        "due": ["True", "i % 3 == 2", "gang.step % 5 == 4"],
        "to_none": ["True", "False"],
    }
    chosen = {name: rng.choice(options) for name, options in choices.items()}
    return Habit(
        TORCH_SET_UP.format(**chosen),
        step=TORCH_STEP.format(**chosen),
        bottom="$scheduler.step()",
        result="$model.state_dict()",
        tracks="model optimiser scheduler",
    )


def _indented(pieces, margin):
    return textwrap.indent("\n".join(filter(None, pieces)), margin)


def _placed(text, layout, rng):
    """Choose where each variable lives."""
    names = sorted(set(re.findall(r"\$(\w+)", text)))
    homes = ["self.{}", "self.state['{}']", "global_{}"] + ["local_{}"] * 6 * (layout != "class")
    places = {name: rng.choice(homes).format(name) for name in names}
    text = re.sub(r"\$(\w+)", lambda m: places[m[1]], text)
    if own := ", ".join(place for place in places.values() if place.startswith("local_")):
        # A `nonlocal` needs a binding in the outer function, which a bare annotation gives.
        bindings = "".join(f"    {name}: object\n" for name in own.split(", "))
        text = text.replace("    def run_epoch(epoch):", bindings + "    def run_epoch(epoch):")
    text = text.replace("SHARED", f"nonlocal {own}" if own else "pass")
    if shared := ", ".join(place for place in places.values() if place.startswith("global_")):
        text = re.sub(r"^( *)def .*:$", rf"\g<0>\n\1    global {shared}", text, flags=re.M)
    return text + "\n"
