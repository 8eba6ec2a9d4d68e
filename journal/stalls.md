# Telling a hung rank from a slow one

## The problem

A member that hangs in the user's code is alive, and so is its node. In 0.2.0 the other ranks waited in their
collective for good, the gang kept its slots, and nothing named the rank. Commit `60efef5` added the design below.
No other was built.

## The design

A thread in each member looks at the training thread's stack every 2 s, so a step pays nothing. It tells the driver
whether the member is in a collective, waits for Drumline, or runs the user's code, and whether it has made a collective
call or taken rows since. `training/driver/stalls.py` decides from these messages, without I/O.

| Choice | Reason |
|---|---|
| Report after 20 usual steps beyond one, but 10 s at least and 45 s at most | No fixed limit suits steps of 10 ms and of 100 s |
| Reporting and restarting have separate limits | An early report costs a line. An early restart could repeat until the run fails, so `step_timeout` is 30 minutes |
| Progress on any rank counts for all | One rank may read validation rows for long while the others wait |
| A wait for Drumline counts as progress | Slow preprocessing is no hang, and has its own line in `status` |
| All ranks outside the loop is no stall | Nobody waits, and loading a model may take long |
| A member that is silent for 6 s counts as busy | Code that holds the interpreter's lock stops the heartbeats too |
| Time is counted in the driver's ticks | A pause of the driver must not be taken for a member's |

## What was seen

In one run of four ranks with steps of 50 ms, rank 2 slept at step 20. The program named it, its node and its line after
45 s, and `drumline status` showed the same. That is the longest delay: the hang came a second into the run, before the
driver had a usual step. `tests/training/test_stalls.py` restarts a hung gang with `step_timeout=8` and checks its sum.

A rank that waits in `dl.get` for a task that hangs counts as waiting for Drumline, so it is never reported.

## Two other hangs and surprises in that commit

**Loans.** A waiting member lends its slot to batch work. The gang's rows and a member's `dl.get` each kept their own
record of that loan, so one took back what the other still needed, and a gang that filled the cluster deadlocked.
`runtime/loans.py` is now the only record. It holds the set of waits of each lease, and a lease is lent while it has any.

**Reloaded modules.** The driver read each source once, so `importlib.reload` never reached workers. An import hook now
sees the reload, and if the source differs, pooled workers are replaced once they are idle. Actors keep their code, as
objects do in one process.
