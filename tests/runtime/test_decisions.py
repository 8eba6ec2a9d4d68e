"""The ledger and the dispatcher, with no processes or clocks."""

import itertools
import random

import pytest

from drumline.runtime.tasks import dispatch
from drumline.runtime.tasks.dispatch import Dispatcher, Fault, GiveUp, ReleaseLease, Send, Want
from drumline.runtime.tasks.messages import Stored, TaskSpec, Value
from drumline.runtime.tasks.references import TASK_RECORD_BYTES, ReferenceTable, TaskRecord, Waiter

names = map(str, itertools.count())


def task(id, needs=(), retries=3, **more):
    return TaskRecord(TaskSpec(id, "f", b"", retries, needs=tuple(needs), **more), "f")


def stored(node, digest):
    return Value(stored=Stored(node, node, next(names), 1, digest))


def run_ready(ledger, node):
    ran = []
    while ledger.ready:
        ran.append((next_task := ledger.ready.popleft()).call.id)
        ledger.settle(next_task, [next_task.failure or stored(node, f"digest {ran[-1]}")])
    return ran


def chain(ledger, length):
    """Only the last result is held."""
    for id in range(1, length + 1):
        ledger.submit(task(id, [id - 1] if id > 1 else []))
        run_ready(ledger, "a")
        ledger.drop([id - 1])


def test_a_chain_deeper_than_the_stack_is_rebuilt_and_then_freed():
    chain(ledger := ReferenceTable(), 5000)
    ledger.node_died("a")
    ledger.wait(waiter := Waiter([5000], 1, True))
    assert run_ready(ledger, "b") == list(range(1, 5001))
    assert ledger.woken == [waiter] and ledger.end_wait(waiter)[0].stored.node == "b"
    ledger.drop([5000])
    assert len(ledger) == 0 and len({each.name for each in ledger.garbage}) == 10_000


def test_lineage_is_bounded_and_a_loss_beyond_it_is_an_error():
    chain(ledger := ReferenceTable(lineage_bytes=10 * TASK_RECORD_BYTES), 100)
    assert len(ledger) <= 11
    ledger.node_died("a")
    ledger.wait(Waiter([100], 1, True))
    run_ready(ledger, "b")
    assert not ledger.value(100).stored.digest and "too far back" in ledger.why_lost(100).failure.message


@pytest.mark.parametrize("nodes_return", [False, True])
@pytest.mark.parametrize("seed", range(200))
def test_whatever_happens_held_refs_resolve_and_nothing_leaks(seed, nodes_return):
    rng = random.Random(seed)
    ledger, held, made = ReferenceTable(rng.choice([3000, 10**6])), [], set()
    ids = itertools.count(1, 2)

    def run_one():
        ledger.ready.rotate(rng.randrange(len(ledger.ready)))
        ready = ledger.ready.popleft()
        values = [stored(rng.choice("abc"), str(ref)) if ref % 5 else Value(b"x") for ref in ready.results]
        if not ready.failure:
            values[0].refs = ready.call.refs
            made.update(value.stored.name for value in values if value.stored)
        ledger.settle(ready, [ready.failure] if ready.failure else values)

    for _ in range(150):
        some = rng.sample(held, min(len(held), rng.randrange(3)))
        match rng.randrange(7 if nodes_return else 6):
            case 0 | 1:
                new = task(next(ids), some[:1] * 2, refs=tuple(some[1:]), returns=rng.randint(1, 2))
                ledger.submit(new)
                held += new.results
            case 2 | 3 if ledger.ready:
                run_one()
            case 4:
                ledger.drop(some)
                held = [ref for ref in held if ref not in some]
            case 5:
                ledger.node_died(rng.choice("abc"))
            case 6:
                node = rng.choice("abc")
                ledger.node_returned(node, rng.choice([stored(node, "").stored.source, "a new store"]))
    ledger.wait(waiter := Waiter(held, len(held), False))
    while ledger.ready:
        run_one()
    assert ledger.woken == [waiter] and all(ledger.end_wait(waiter)) and not ledger.pending
    ledger.drop(held)
    assert len(ledger) == 0 and sorted(each.name for each in ledger.garbage) == sorted(made)


def pending(id, **more):
    new = task(id, **more)
    new.pending = True
    return new


def hire(dispatcher, lease):
    dispatcher.granted(lease)
    dispatcher.started(lease, 0)


def warmed_up(tasks):
    """A dispatcher with one worker, which knows that the function is short."""
    dispatcher = Dispatcher()
    hire(dispatcher, "w")
    for each in (pending(0), *tasks):
        dispatcher.add(each)
    dispatcher.decide(0, 1)
    dispatcher.reported("w", [0], 1e-6, [], 0)
    return dispatcher


def test_an_unknown_function_goes_one_to_a_worker_and_idle_workers_are_released():
    dispatcher, tasks = Dispatcher(), [pending(id) for id in range(3)]
    for each in tasks:
        dispatcher.add(each)
    assert dispatcher.decide(0, capacity=2) == [Want(2)]
    hire(dispatcher, "w")
    for each in tasks:
        assert [step for step in dispatcher.decide(0, 2) if isinstance(step, Send)] == [Send("w", [each])]
        dispatcher.reported("w", [each.call.id], 1.0, [], 0)
    assert dispatcher.decide(dispatch.IDLE_S, 2) == [Want(0), ReleaseLease("w")]


def test_tasks_handed_back_go_to_another_worker_in_order():
    dispatcher = warmed_up(tasks := [pending(id) for id in (1, 2, 3)])
    assert dispatcher.decide(0, 1) == [Send("w", tasks)]
    dispatcher.reported("w", [], 0, [2, 3], 0)
    hire(dispatcher, "v")
    assert Send("v", [tasks[1]]) in dispatcher.decide(0, 2)


def test_a_crash_in_a_batch_charges_nobody_and_its_tasks_then_go_alone():
    dispatcher = warmed_up(tasks := [pending(id, retries=1) for id in (1, 2)])
    dispatcher.decide(0, 1)
    for lease, successor in ("wv", "vu"):
        dispatcher.ended(lease, Fault.CRASH, "died")
        hire(dispatcher, successor)
        assert dispatcher.decide(0, 1) == [Send(successor, [tasks[0]])]
    dispatcher.ended("u", Fault.CRASH, "died")
    assert [step.task for step in dispatcher.decide(0, 1) if isinstance(step, GiveUp)] == [tasks[0]]
    assert tasks[1].crashes == 0


@pytest.mark.parametrize(("revoked", "attempts"), [(False, dispatch.MAX_MACHINE_LOSSES + 1), (True, 100)])
def test_lost_machines_have_their_own_bound_and_revocations_none(revoked, attempts):
    dispatcher, sent = Dispatcher(), 0
    dispatcher.add(pending(1, retries=1))
    for lease in map(str, range(100)):
        hire(dispatcher, lease)
        sent += sum(isinstance(step, Send) for step in dispatcher.decide(0, 1))
        if revoked:
            dispatcher.revoked(lease)
        dispatcher.ended(lease, Fault.MACHINE, "lost")
    assert sent == attempts


def test_a_revoked_worker_finishes_its_task_and_gets_no_other():
    dispatcher = warmed_up([pending(1, retries=0), pending(2, retries=0)])
    dispatcher.decide(0, 1)
    dispatcher.revoked("w")
    assert dispatcher.decide(0, 1) == []
    dispatcher.reported("w", [1], 1e-6, [], 0)
    assert dispatcher.decide(0, 1) == [ReleaseLease("w")]


def test_a_task_without_retries_fails_when_its_revoked_worker_ends():
    dispatcher = warmed_up([task := pending(1, retries=0)])
    dispatcher.decide(0, 1)
    dispatcher.revoked("w")
    dispatcher.ended("w", Fault.MACHINE, "lost")
    hire(dispatcher, "other")
    steps = [step for step in dispatcher.decide(0, 1) if isinstance(step, Send | GiveUp)]
    assert steps == [GiveUp(task, "lost (attempts: 1, max_retries=0)")]
