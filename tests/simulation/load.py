"""`python -m tests.simulation.load`: 20 jobs on the controller's state machine, at two cluster sizes.

It prints how busy the slots are while work waits, how long gangs wait, and what an input costs.
"""

import random
import statistics
import time

from drumline.control.machine.controller import TICK_S
from tests.control.harness import Bench

JOBS, GANGS_EACH = 20, 3


def gang_job(bench, program, sizes, draw, waits):
    for workers in sizes:
        run, asked = program.open_run(workers), bench.ticks
        answer = program.admit(run)
        while not answer.done:
            yield True
        waits.append((bench.ticks - asked) * TICK_S)
        steps = draw.randint(10, 40)
        for step in range(1, steps + 1):
            yield from [False] * 5
            program.commit(run, step, final=step == steps).result()


def batch_job(bench, program, tasks, draw):
    """Each task takes half a second on average. A lease goes back when it is revoked or not needed."""
    while tasks > 0 or program.pool().leases:
        program.want(max(tasks, 0))
        yield tasks > len(program.pool().leases)
        pool = program.pool()
        held, revoked = len(pool.leases), set(pool.revoked)
        finishing = [lease for lease in pool.leases if draw.random() < 0.2]
        tasks -= len(finishing)
        program.want(max(tasks, 0))
        for lease in finishing:
            if lease.id in revoked or held > tasks:
                held -= 1
                bench.end_lease(lease)


def measure(nodes, batch_jobs):
    draw, bench, waits, busy, costs = random.Random(0), Bench(nodes, slots=1, hosts=nodes), [], [], {}
    handle = bench.machine.handle

    def timed(event):
        started = time.process_time()
        effects = handle(event)
        kind = type(getattr(event, "request", event)).__name__
        costs.setdefault(kind, []).append(time.process_time() - started)
        return effects

    bench.machine.handle = timed
    jobs = [batch_job(bench, bench.program(), 20 * nodes, draw) for _ in range(batch_jobs)]
    for _ in range(JOBS - batch_jobs):
        sizes = [max(1, draw.choice((4, 16, 64, 128, 256)) * nodes // 1000) for _ in range(GANGS_EACH)]
        jobs.append(gang_job(bench, bench.program(), sizes, draw, waits))
    while jobs:
        waiting = {job: next(job, None) for job in jobs}
        jobs = [job for job in jobs if waiting[job] is not None]
        bench.wait(TICK_S)
        if any(waiting.values()):
            busy.append(sum(bool(node.leases) for node in bench.nodes.values()) / nodes)
    seconds = bench.ticks * TICK_S
    print(f"{nodes} nodes, {batch_jobs} of {JOBS} jobs batch: done in {seconds:.0f} s")
    print(f"    slots busy while work waited: {statistics.mean(busy):.1%}")
    print(f"    gangs waited: median {statistics.median(waits):.1f} s, worst {max(waits):.1f} s")
    print(f"    deciding: {sum(map(sum, costs.values())) / seconds:.1%} of a core; mean µs for each input:")
    print("   ", ", ".join(f"{kind} {statistics.mean(costs[kind]) * 1e6:.0f}" for kind in sorted(costs)))


if __name__ == "__main__":
    for nodes, batch_jobs in (100, 6), (1000, 6), (1000, 0):
        measure(nodes, batch_jobs)
