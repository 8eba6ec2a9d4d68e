# The nightly job beside a second gang, under resets

## The problem

In 0.6.0, one reset could make [a gang train on another job's rows](bugs/reset-gave-away-mapped-memory.md), with no error. The fixes have their own tests. This is the check of the whole job afterwards, with a checker that was written apart from the fault suite's.

## Method

- **Cluster.** Four nodes of three slots, and one or three controllers, each in a network namespace on one loaded host. The stores had 16 MB each, which the rows overflow, or in two runs 256 MB.
- **Jobs.** The nightly job's features and model, on 0.25 GB of logs that give 535,860 rows. Each gang had four workers, a checkpoint every 100 steps, and the default `max_restarts`. A second copy ran at once, with other ids, targets and weights, so that a mix-up would show. One of the two was submitted.
- **Resets.** From the start until both jobs had ended, `ss -K` took 5%, 20% or all of the TCP connections of a random node, controller or client, those inside that host too. They came in bursts of about five, at three a second. Pauses between bursts averaged 2 to 20 s, since a gang restarts after a reset and needs time to save.
- **Rows.** After each step's arithmetic, each rank recorded a 64-bit checksum of each row's id and values. Each epoch had to have exactly the checksums that one Polars process gives. A step that ran again had to have the same rows in the same order.
- **Bits.** All ranks' weights and velocities, and those of the last checkpoint, had to equal a clean run's.
- **Stores.** Afterwards `status` had to show no stored or spilled byte on any node.

## Result

| Code | Epochs | Runs | Connections reset | Of them inside a host | Restarts that reached a step | Runs that passed |
|---|---|---|---|---|---|---|
| 5cc44349 and 453282e5 | 20 | 4 | 2,285 | 396 | 53 | 4 |
| 453282e5 | 3 | 12 | 6,249 | 1,348 | 86 | 12 |
| 0.6.0 | 3 | 4 | | | | 1 |

It found no bug. On 0.6.0, three runs ended with "the store's client has gone", so the resets do reach the stores. No run there got as far as wrong rows.

## What it does not show

Unix sockets between the ranks of one node were not reset, since `ss -K` closes only TCP connections here. `tests/training/test_reset_members.py` closes those from inside a member. Resets that never pause were not run: the gang could not save, and [should fail after 300 s](bugs/resets-spent-a-gangs-restarts.md).

Two further runs were stopped by hand before their checks. One was too slow for the script's time limit on that host, and during the other the source was edited.
