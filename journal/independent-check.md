# A check written from the documents alone

## Problem

The fault tests were written beside the code, so they share its assumptions. The issue asks for a second check that
knows only what a user is told. [`tests/independent`](../tests/independent/README.md) lists each promise and its check.
It was written before any source was read. Source was opened only to diagnose the failure below.

## Choices

- **History in the tracked state.** Each step appends its generation, rows and digest to a tracked list. A checkpoint
  then says which generation made each of its steps, so "no aborted work" is a prefix test against the result. It also
  survives a destroyed machine, whose own record does not.
- **A secret for each rank and step,** summed in that rank's place. Equal inputs would hide a frame from another generation.
- **No comparison of clocks between machines.** Generations order restarts against acknowledgements, and one process
  asks every question whose order matters.
- **Files, not a recording server.** A server would lose or delay the entries of exactly the machines that are cut off.
- **Faults stay within the documented limits,** so every error other than a lost `put` or a dead actor is a breach.

## Rounds

"Host" is five network namespaces on one busy host. "Machines" is six 2-core virtual machines: five with a node, three
of those with a controller, and one for the programs. Their power loss drops unsynced writes.

| Commit | Where | Faults | Runs, restarts | Result |
|---|---|---|---|---|
| f86eb38 | Host, seeds 1 to 3 | 78, of 15 kinds | 97, 82 | All held |
| 854df07 | Host, seed 4 | 28, now with overlapping ones and files | 24, 25 | All held |
| 888f2cc | Machines | 6 power losses (4 of all five; 3 followed by an empty or old disk), 4 partitions, 3 pauses, packet loss with slow disks | 42, 24 | All held |
| 888f2cc | Machines | A controller's machine destroyed, then power lost on a node and on both other controllers, then a replacement | 46, 25 | All held |
| 380593b | Host, seed 5 | 55 | 56, 68 | **A program that used tasks hung** |
| 1980d3c | Host, seeds 5 and 6 | 76, of 19 kinds | 71, 82 | All held |
| 1980d3c | Machines | 4 power losses (3 of all five; 2 followed by an empty or old disk), 4 partitions, 2 pauses | 40, 22 | All held |
| 1980d3c | Machines | A node's machine destroyed, then power lost on the other four | 10, 5 | All held |

Each round also kills a program of its own every 15 to 40 s, and resumes it.

## The failure

The program logged `KeyError` in the task dispatcher, for a lease of the previous term, and then waited for ever.

The first guess was that a new leader lists a pool's leases before every node has reported. That was wrong: it waits.
The cause was the *old* leader. Cut off, it found every node silent. The news of their deaths waited for a write that
could never succeed, as it should, but the shortened lists of leases went out at once. A program that could still hear
it, or heard it late when the link healed, ended its workers. The next leader listed the same leases, the pool took them
for new grants, and two coroutines ran one lease. The same path killed healthy actors, against "running workers carry on".

Two changes, in 1980d3c, each with a test that fails without it:

- A leader lists no pool while a node's death is unwritten. Making every list wait for every write would have put etcd
  in the path of each grant.
- A pool stops a lease that comes back after it had gone. That can still happen when a leader revokes a lease and its
  order never reaches the node.

With the leader cut off 16 times, an actor was restarted 9 times before the fix and 3 times after it, in one run each.
The actor may live on the leader's machine, so some restarts are right. The checker cannot tell which: it accepts any
`ActorDiedError`, and caught this only by the hang.

## Other findings

- `resume=True` starts a new run, with a new id and `generation` 0. The documents implied otherwise, and the checker's
  first version reported 138 false breaches for it. `docs/training.md` now says so.
- An attempt of a submitted program that wakes after being replaced prints a `ClusterUnavailableError` traceback into
  the job's stream. The job goes on and ends well. This is unchanged.
- By mistake, the replacement machine ran a later commit, with another heartbeat message and the same version number.
  It joined and was dropped twice a second, with a log line that blamed a malformed message. Every promise held meanwhile.
