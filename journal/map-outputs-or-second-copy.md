# Keeping map outputs, or a second copy of the feature rows

## The problem

After a shuffle, every feature row depends on every input split. If a machine's rows are lost and nothing else
was kept, the whole input is read again. Either the intermediate outputs stay, so that only the lost share of
each stage reruns, or each block of rows is copied to a second machine.

The sizes here are from before shuffles were [compressed](two-pass-shuffle.md). On real machines the gap grew to 14 s, and
["both" came back](machine-loss.md).

## Both, measured

The second copy is commit 3422eeb, "Try a second copy of the feature rows". Once all rows are made, each node's
blocks are copied to the other nodes in turn. `DRUMLINE_SECOND_COPY=instead` then deletes the intermediates,
and `beside` keeps them.

The nightly job on 4 GB for 3 epochs, with 8 nodes of 2 slots and 1 GB stores, and a gang of 8, on 16 virtual
cores. Nodes that held trainers were killed in the second epoch. The designs ran alternately, and every run
that finished ended with the same weights.

| | Map outputs | Second copy | Both |
|---|---|---|---|
| In the stores, MiB | 2,603 | 1,389 | 3,202 |
| One node killed: next step, s | 0.67, 0.81, 0.83 | 0.16, 0.15, 0.16 | 0.17, 0.19, 0.17 |
| Input read again | 12 to 13% | none | none |
| Whole run, s | 10.9, 12.4, 13.4 | 11.6, 11.9, 13.2 | 12.3, 11.6, 12.8 |
| Two nodes killed: next step, s | see below | 2.44 | 0.98 |
| Input read again | | 100% | 25% |

The one run that killed two nodes with map outputs alone hit both holders of the newest checkpoint, and failed
with `DataLostError`, as it should. It would have remade at least what "both" did.

I had expected the second copy to cost memory. It saves half: this job's intermediates are three times its rows.
And for one lost machine it is 0.6 s faster.

## Why map outputs stay all the same

- **The second copy fails badly.** Any two machines share some blocks, and one such block means reading
  everything again. With 40 TB on 300 machines that is an hour, and machines fail together. With map outputs, the cost follows
  the share lost, however many are.
- **It cannot stand alone.** Until the last row is copied, and for rows that are read once and released, only
  the map outputs can remake anything. So the peak is no lower, and it is a second mechanism on top of the first.
- **Map outputs are cold.** They go to disk first and are read only after a loss. A second copy sends every row
  over the network, 6 TB in that job, in each run that loses nothing.
- **"Both" gains 0.6 s for each lost machine,** which did not show in the whole run's time, and map outputs alone
  meet the goal of 1 s at 8 nodes. A random `map_batches` or a changed file would also be reported after some
  losses and not after others.

The gap is the time to redo one machine's share on the others. It was 1.3 s with 4 nodes on the same cores, and
1.3 s with 8 nodes whose 128 MB stores spill, one run each. Both miss the goal.
It grows with the data on each machine: by extrapolation, some tens of seconds in the 40 TB job. If machines were
lost every few minutes, "both" would be the design to bring back.

## Making rows away from their input

Why does a lost machine make the input be read again at all? The last stage runs beside its stored input, so a node
holds both, and that input needs the node's map outputs too. Commit 257853f, "Try making rows away from the blocks that they
come from", puts each partition of rows on another node than its input. One loss then reruns only the last stage.

The nightly job on 4 GB, 8 nodes of 2 slots, on 16 cores of a busy host. The weights were the same in all.

| Seconds | Beside the input | Away from it |
|---|---|---|
| The next step after a machine is killed | 0.91, 0.90, 0.82, 0.84 | 0.45, 0.63 |
| The last stage, in every run | 0.99, 1.02, 1.01, 1.02 | 1.13, 1.17 |

It lost for the same reason as the second copy. It gains 0.3 s for each lost machine, and every run pays 0.14 s and
sends its largest intermediate over the network, which doubles preprocessing's traffic. It does nothing for a last
stage that reads a shuffle, as the second job's does. With 4 nodes it took 1.96 and 1.16 s against 1.41 and 1.37 s,
but in runs that other load made 70% longer. Real machines were not tried.

What remains is processor time. In one trace of 0.87 s: 0.08 until the loss is known, 0.03 to start executors,
0.37 to read the input again, 0.32 for the later stages, and 0.06 for the first step.
