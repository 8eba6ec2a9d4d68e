"""Seeded programs give the same in one plain process, through tasks and through steps, or are refused."""

import os
import random

import pytest

SEEDS = range(int(os.environ.get("SCRIPT_SEEDS", "3")))
ROUNDS = 6
SETTINGS = """
    __sent__ = ["*"]
    RATE, TABLE, UNIT, MODEL = 0, {"a": 0}, None, None
"""
TOP = """
import decimal, enum
import numpy as np
import polars as pl
import settings
from settings import TABLE

__sent__ = ["CUT"]
CUT, WEIGHTS, OPTIONS = 0, np.zeros(2), {"depth": [0]}
NOTES = SAME_NOTES = []

class Unit(enum.Enum):
    MINUTES, SECONDS = 1, 2

    def __init__(self, value):
        self.limit = value

class Base:
    rate = 0

class Model(Base):
    def __init__(self, own):
        self.own, self.unit = own, Unit.SECONDS

    def __call__(self):
        NOTES.append(METHOD)
        return self.own, self.rate, self.unit is Unit.SECONDS

def helper():
    NOTES.append(HELPER)

def use(value):
    SAME_NOTES.clear()
    answers = [each() for each in (value, settings.MODEL) if each]
    return repr((answers, SAME_NOTES, isinstance(value, Base), USER))

def blind(value):
    return repr(value())

def same(value):
    return value

class Judge:
    def ask(self, function, value):
        return function(value)

def in_rows(function, value):
    return dl.range(1).map_batches(lambda rows: pl.DataFrame({"said": [function(value)]})).collect().item()

def say(answer):
    try:
        print("ANSWER", answer())
    except dl.errors.PicklingError as error:
        assert any(name in str(error) for name in ("Base.rate", "Model.rate", "Unit.SECONDS")), error
        print("ANSWER refused")
"""
# Each can be read, and be assigned.
PLACES = (
    *("CUT", "WEIGHTS[1]", "OPTIONS['depth'][0]", "Base.rate", "Model.rate", "Unit.SECONDS.limit"),
    *("settings.RATE", "TABLE['a']", "settings.TABLE['a']", "decimal.getcontext().prec"),
)
OBJECTS = "settings.UNIT = Unit.SECONDS", "settings.UNIT = Unit.MINUTES", "settings.MODEL = Model(99)"
READS = *PLACES, "settings.UNIT is Unit.SECONDS", "[each.__name__ for each in Base.__subclasses__()]"
CARRIERS = "{}", "dl.put({})", "dl.remote(same).remote({})", "dl.get(dl.remote(same).remote({}))"
CALLS = "dl.get(dl.remote({}).remote({}))", "dl.get(dl.remote(Judge).remote().ask.remote({}, {}))"


def programs(seed):
    """Each round makes a value, changes some variables, and has a function use that value or an older one."""
    draw, top = random.Random(seed), TOP
    for reader in "METHOD", "HELPER", "USER":
        top = top.replace(reader, f"({', '.join(draw.sample(READS, 4))})")
    ways = {way: [top] for way in ("plain", "tasks", "steps")}
    for at in range(ROUNDS):
        changes = [f"{each} = {draw.randrange(1, 50)}" for each in draw.sample(PLACES, 3)]
        changes += draw.sample(OBJECTS, draw.randrange(2))
        # A function in a result keeps a copy of its variables, so no task or step returns `helper`.
        made = draw.choice([f"Model({at})"] * 3 + ["helper"])
        carrier = draw.choice(CARRIERS[:2] if made == "helper" else CARRIERS)
        function, used = draw.choice(["use", "blind"]), f"value{draw.randint(0, at)}"
        call, in_step = draw.choice(CALLS), draw.choice(["{}({})", "in_rows({}, {})", *CALLS])
        for lines in ways.values():
            lines.append(f"def change{at}():\n    global CUT\n    " + "\n    ".join(changes))
        change = f"change{at}()"
        ways["plain"] += f"value{at} = {made}", change, f"say(lambda: {function}({used}))"
        ways["tasks"] += (
            f"value{at} = {carrier.format(made)}",
            change,
            f"say(lambda: {call.format(function, used)})",
        )
        # A step begins with the program's variables.
        so_far = "".join(f"change{each}(), " for each in range(at + 1))
        asked = in_step.format(function, f"{used} or helper")
        ways["steps"] += (
            f"dl.step(lambda: {made if made != 'helper' else None}, name='value{at}')",
            f"dl.step(lambda {used}: ({so_far}say(lambda: {asked})), name='use{at}')",
        )
    return {way: "\n".join(lines) for way, lines in ways.items()}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_program_means_the_same_however_it_is_run(night, seed):
    answers = {}
    for way, text in programs(seed).items():
        night.write(text, settings=SETTINGS)
        assert (night.submit() if way == "steps" else night.run_plainly()) == 0
        answers[way] = [line for line in night.output.splitlines() if line.startswith("ANSWER")]
    assert len(answers["plain"]) == ROUNDS and answers["steps"] == answers["plain"]
    for got, plain in zip(answers["tasks"], answers["plain"], strict=True):
        assert got in (plain, "ANSWER refused")
