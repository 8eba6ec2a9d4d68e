"""`submit --priority`, in the controller. The cluster has eight slots."""

from drumline.control.scheduling.gang_queue import LULL_S
from drumline.control.scheduling.preemption import PATIENCE_S
from drumline.protocol.control_messages import AdmitGang, YieldWanted
from tests.control.harness import Bench


def training(bench, workers, priority=0, terms=True):
    program = bench.submitted(priority=priority)
    program.run = program.open_run(workers, terms={"seed": "0"} if terms else {})
    program.admission = program.admit(program.run)
    return program


def asked(bench, *programs, seconds=1):
    bench.notices.clear()
    bench.wait(seconds)
    return [
        any(isinstance(each, YieldWanted) for each in bench.notices[program.peer]) for program in programs
    ]


def give_way(program):
    program.admission = program.send(AdmitGang(program.caller, program.run.id, 0, None, has_yielded=True))


def test_a_higher_job_takes_all_batch_slots_as_their_tasks_end_and_keeps_them():
    bench = Bench()
    low, high = bench.program(), bench.submitted(priority=1)
    low.want(8)
    high.want(8)
    bench.wait(1)
    assert (len(low.pool().revoked), high.pool().leases) == (8, [])
    low.give_back_revoked()
    bench.wait(30)
    assert (len(high.pool().leases), high.pool().revoked, low.pool().leases) == (8, [], [])
    lower = training(bench, 2)
    bench.wait(30)
    assert not lower.admission.done and "higher priority" in bench.status().jobs[-1].waiting_for
    high.want(0)
    for lease in high.pool().leases:
        bench.end_lease(lease)
    bench.wait(1)
    low.give_back_revoked()
    assert lower.admission.done


def test_only_the_gangs_that_are_needed_are_asked_and_none_is_forced():
    bench = Bench()
    middle, older, newer = training(bench, 4, 1), training(bench, 2), training(bench, 2)
    high = training(bench, 2, 5)
    assert asked(bench, middle, older, newer, seconds=PATIENCE_S - 1) == [False, False, True]
    assert [gang.slots_held for gang in bench.status().gangs] == [4, 2, 2, 0]
    bench.wait(2)
    assert asked(bench, middle, older, newer) == [False, True, False]
    give_way(older)
    assert high.admission.done and not older.admission.done
    assert asked(bench, middle, newer, high) == [False] * 3


def test_none_is_asked_in_vain_or_for_an_equal():
    bench = Bench()
    plain, low, equal = training(bench, 2, terms=False), training(bench, 2), training(bench, 4, 5)
    training(bench, 4, 5)
    assert asked(bench, plain, low, equal, seconds=20) == [False] * 3


def test_slots_that_one_gang_gave_up_wait_for_the_other_and_are_not_held():
    bench = Bench()
    first, second, high = training(bench, 4), training(bench, 4), training(bench, 8, 1)
    assert asked(bench, first, second) == [True, True]
    give_way(first)
    newcomer = training(bench, 1)
    assert asked(bench, second, seconds=10) == [True]
    assert [gang.slots_held for gang in bench.status().gangs] == [0, 4, 0, 0]
    give_way(second)
    assert high.admission.done
    high.commit(high.run, 1, final=True).result()
    assert first.admission.done and second.admission.done and not newcomer.admission.done


def test_a_gang_yields_to_lasting_batch_work_and_sits_out_its_lulls():
    bench = Bench()
    low, high = training(bench, 8), bench.submitted(priority=1)
    high.want(8)
    assert asked(bench, low, seconds=1.5) == [False]
    assert asked(bench, low, seconds=1.5) == [True]
    give_way(low)
    high.want(0)
    for lease in high.pool().leases:
        bench.end_lease(lease)
    bench.wait(LULL_S - 1)
    assert not low.admission.done
    bench.wait(2)
    assert low.admission.done
