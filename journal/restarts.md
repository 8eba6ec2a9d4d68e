# Restarting members: new processes, or the survivors

## The problem

A restart stops the whole gang, and should reach its next step within a second. With NumPy that was easy: members
fork from a warm parent, and a killed member cost 0.1 s. With PyTorch it took 3.8 s. `import torch` takes 2.0 s of
CPU, and building any optimiser imports `torch._dynamo` for 1.6 s more, in every member of every generation.

## Three designs

1. **New processes**, forked from the node's plain warm parent.
2. **Reuse the survivors.** The node interrupts a member instead of killing it, and hands the process to the run's
   next generation. Commit `34ab1e7`, "Try reusing surviving members across generations".
3. **New processes from a parent that has PyTorch.** Every node starts a second warm parent when `train` is called.

Seconds from the fault to the next step, from `python -m benchmarks.faults.recovery --faults member kill [--torch]`: 8 members on 4
nodes, 16 cores, with few rows to remake. Each figure is one run.

| | NumPy, a member | NumPy, a machine | PyTorch, a member | PyTorch, a machine |
|---|---|---|---|---|
| 1. New processes | 0.13, 0.11, 0.10 | 0.34, 0.37, 0.28 | 3.8, 4.1 | 4.1 |
| 2. Survivors | 0.10, 0.09, 0.11 | 0.26, 0.33, 0.23 | 3.7, 3.7 | 3.8, 3.5 |
| **3. Parent with PyTorch** | as 1 | as 1 | 0.15, 0.17 | 0.37, 0.26 |

## Why reuse lost

**It saves almost nothing.** It looked like the obvious cure for slow imports. But a gang moves at the pace of its
slowest rank, and every restart has at least one rank that is new. The survivors only wait for it.

**It breaks the same-bits promise.** A module held `rng = np.random.default_rng(0)`, and `fn` drew a fixed
projection from it before its loop. That program is deterministic, and carries nothing between steps. After one
crash the survivors drew their second projection and the new member its first. The run ended, with no error, on
`[226637, -742572, 949608]` instead of `[251335, -264078, 1280205]`. New processes gave the clean bits. Caches,
counters, patched modules and PyTorch's global settings leak in the same way, and no runtime can find them all.

Reuse also has to unwind `fn` with an exception, which user code can catch, and which a long native call delays.

## The chosen design's details

- **Every node prepares,** not only those with members, since a replacement can land anywhere. It costs each node
  3.6 s of CPU and 260 MB until the job ends; each member used to pay that. Nodes with stores under 128 MB, which
  keep no parent warm, import on demand.
- **Generation 0 uses that parent too.** Learning what members import, and preparing only for restarts, would need no
  list of libraries. But a module that sets `OMP_NUM_THREADS` before it imports PyTorch would then get another thread
  count after a restart, and other bits. So the driver decides once, by whether it has imported `torch` itself.
- **Only PyTorch.** Its import starts no thread and leaves no file open (checked on 2.13), so a fork is safe. That is not
  true of libraries in general, nor of user modules, which may run a Polars query. A function that imports anything
  else slow still pays for it in each generation.

## What else was in the gap

A trace of the nightly job at half size (4 GB, 8 nodes, 8 members) that lost a machine:

| | Seconds |
|---|---|
| Until the killed node's sockets close, and the controller knows | 0.06 |
| Admission, and opening the checkpoint | 0.01 |
| Remaking the first window's lost rows. Members start and restore meanwhile, in 0.10 | 0.83 |
| Fetching the first rows, and the step | 0.09 |

A restarting gang used to take its slots from the executors that were remaking its rows, and lend them back once
its members had started and found no rows. It now starts with them lent. The same change took the wait for
admission before a run's first step from 120 ms to 10 ms.

The driver often hears of a death before the controller does, so a new generation could be placed on the dead node
and use up a restart. Admission therefore asks each chosen node for a sign of life. In one run with
`max_restarts=1`, 20 machines killed and 5 paused gave exactly 25 restarts.

## Naming the right machine

When a real machine was destroyed, the restart message named a healthy member: "its lease ended". The controller ends an
aborted gang's leases at once, but tells the driver why only when the abort is durable. On one host that write beat the
members' deaths. With etcd on real disks it did not, and waiting 50 ms for it did not help. Holding SQLite's lock for a
second shows the same on one host.

| Option | Verdict |
|---|---|
| Wait longer for the controller's notice | Still a race, and every restart would wait for the write |
| End the leases only once the abort is durable | Still a race, between two connections |
| Ask the controller for its reason afterwards | The driver's own stopping of the members can reach the controller first, and become that reason |
| **Send the reason with the order that ends each lease** | Chosen. The node reports it as the worker's end |

A member that sees its peer's socket close knows no cause either, so that sign now yields to the peer's own end, for up
to 2 s. The wrong name never changed the count of restarts, nor placement. But members that found a machine silent before
the controller did left a pair to avoid, and half the time the healthy end of it was shunned. A pair now counts only while both
ends could be chosen.

A lost machine names itself, so its 50 ms wait looked needless. Without it the gap after a kill was longer: a median of 0.34 s
against 0.27 s, and 0.30 s before this change, in nine kills each. The reason was not found, and the wait stays.
