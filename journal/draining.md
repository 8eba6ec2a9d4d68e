# Draining a node

## The problem

A machine could only be stopped by losing it. Its gang restarted from the last checkpoint and used up a restart, its only copies
of rows were made again, and a checkpoint was briefly left on one machine. With `max_restarts=0`, SIGTERM to one node failed the run.

## The design

The only durable state is one field of the node's record. Twice a second, `control/draining.py` looks at what is on the node,
repeats whatever request that calls for, and lists what remains. So a new leader needs no history, and the command only polls that list.
Each kind of work moves by a mechanism that was there already.

| What | How |
|---|---|
| Tasks | Their leases are revoked, with no time limit |
| Members | The [replacement](copies.md) of a slow machine, without the race. If the driver says that it failed, the gang yields as it does to a higher job |
| Rows | Each output gets a [second copy](machine-loss.md), which the node's end promotes. Shuffle outputs are included |
| Checkpoints | Copies on a draining node no longer count, so the usual repair makes others. Savers choose other nodes |
| A submitted program | Its rows are copied, its gangs yield, and then its next attempt begins |

The controller does not know where rows are, so programs report them. A report counts only if it answers a notice that was sent
after the node's last task had ended.

## Options

Only the chosen ones were built, so the others have no figures.

- **Always restart from a checkpoint.** It is simpler, and as quick in the small runs below. But every member runs its set-up again, while the gang stands still. It is the fallback.
- **Shrink a gang that has no room.** That changes its bits, so a drain says that it is stuck instead. Only SIGTERM lets it happen, since the node goes anyway.
- **Move each output, and delete it on the node.** Readers hold its address. With a second copy, the stop is a loss that they already ride out.
- **Wait for a third checkpoint copy.** A gang that commits twice a second may never have one. The drain waits for the two that an acknowledgement needs.
- **Leave the values of refs behind.** Results were to be made again, which [lost some](bugs/drain-left-values-behind.md). All values are now copied.

## Figures

Single runs, on one host of 32 cores with a load average of 30 to 60. The cluster had 4 nodes of 2 slots. A gang of 4 trained on a `group_by` of 2.4 million rows,
in 49 tasks, with `max_restarts=0`. The node was killed as soon as the command returned. Each run ended with the clean run's bits.

| Case | Until it can be stopped | New generations | Tasks redone |
|---|---|---|---|
| Members replaced | 2.3 s | 0 | 0 |
| `deterministic=False` | 2.3 s | 1 | 0 |
| The submitted program's node | 3.5 s | 2 | 0 |
| During preprocessing | 1.7 s | 0 | 0 |
| SIGTERM, until the node had stopped | 2.7 s | 0 | 0 |

With 3 slots a node and a smaller dataset, all four nodes were drained and restarted in turn, in 2.1 to 4.1 s each. With `replicas=2` a drain took 2.7 s, and
4.4 s when the leader of three controllers was killed during it. None of these began a new generation. Nothing was measured on real machines, or with large rows.

## What went wrong

- **A drain never ended.** A gang that may shrink hands over no state before its first snapshot, and this one saved only when told to. A drain now orders a checkpoint
  first, which also limits the loss if the node stops too soon.
- **A moved program made 29 of its 49 tasks again,** although all its rows had been copied. The old attempt heard that it had been replaced, raised, and deleted its objects
  as it unwound. Leaving it to its node to kill lost the same race, with 30 redone. It now kills itself on a notice that precedes every refusal, and none are redone.

## Left as it is

- A moving program's gang starts one needless generation, between its yield and the controller's next look.
- Copies of rows are not paced in a drain, so they may slow a gang's steps while they last.
- SIGTERM's 25 s are fixed.
