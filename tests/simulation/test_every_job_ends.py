"""Seeded mixes of jobs with groups, actors, tasks and gangs, on the real controller. Every job must end."""

import random

import pytest

from drumline.protocol import control_messages as messages
from tests.control.harness import Bench

SLOTS, JOBS, LONGEST_S = 8, 4, 3000


def gang(program, workers, terms, body):
    run = program.open_run(workers, terms=terms)
    admission = program.admit(run)
    while not admission.done:
        yield
    admission.result()
    yield from body
    program.call(messages.FinishUnchanged(program.caller, run.id))


def lease(program, kind, body):
    name = f"pool{next(program.bench.numbers)}"
    program.want(1, name, kind)
    while not program.pool(name).leases:
        yield
    program.want(0, name, kind)
    [held] = program.pool(name).leases
    for _ in body:
        yield
    has_lasted = held in program.pool(name).leases
    program.bench.end_lease(held)
    return has_lasted


def task(program, seconds):
    while not (yield from lease(program, "batch", range(seconds))):
        pass


def work(program, rng, most_workers):
    for _ in range(rng.randint(1, 3)):
        seconds = rng.choice([1, 3, 20])
        if rng.random() < 0.3:
            yield from task(program, seconds)
        else:
            yield from gang(program, rng.randint(1, most_workers), {"seed": "0"}, range(seconds))


def job(program, rng):
    """It holds at most one slot while it asks for more, so that all can end in some order."""
    for _ in range(3):
        match rng.choice(["group", "actor", "nothing"]):
            case "group":
                yield from gang(program, 1, {}, work(program, rng, SLOTS - JOBS))
            case "actor":
                yield from lease(program, "actor", work(program, rng, SLOTS - JOBS))
            case _:
                yield from work(program, rng, SLOTS)
    bench = program.bench
    [node] = [each.node for each in bench.status().jobs if each.id == program.caller.job]
    bench.send(messages.DriverEnded(program.caller, 0), bench.nodes[node].peer)


@pytest.mark.parametrize("seed", range(40))
def test_every_job_ends(seed):
    bench, rng, ended = Bench(), random.Random(seed), object()
    jobs = [job(bench.submitted(priority=rng.choice([0, 0, 1])), rng) for _ in range(JOBS)]
    for _ in range(LONGEST_S):
        if not (jobs := [each for each in jobs if next(each, ended) is not ended]):
            break
        bench.wait(1)
    assert not jobs, [each.waiting_for for each in bench.status().jobs]
