# The checkpoint path, and what it costs

## The path

1. Rank 0 decides that a checkpoint is due, and sets a flag in the step's own collective.
2. At that step's end every rank pickles its state, without copying large arrays, and hashes it in pieces.
3. Ranks exchange the digests of their large pieces. Each piece falls to one of the ranks that have it, which sends it
   to the driver if it is small, or else copies it into its node's store. Then they train on.
4. The driver joins the ranks' snapshots into a manifest, and has two nodes fetch and fsync every piece.
5. The controller commits it if the generation is still current, the holders note that, and a third copy follows.

Since 0.3.0, step 2 also takes [the state that the loop carries](carried-state.md). Members stop only for steps 2 and 3. Rank 0 asks for the next checkpoint once this one is saved, so they never pile up.

## Measuring it

The aim is under 1% of training time, and under 3% for a 100 MB model. Equal runs on this VM differ by up to 10%, so
total times with and without checkpoints cannot show that alone. `benchmarks/training/checkpoints.py` also runs with a
checkpoint every 40 ms or every few steps, where the cost stands out, and divides the extra time by their number.
All figures are for 4 nodes on 16 cores.

| Model | Members | Each checkpoint | Default interval | Share, from those two | Total time, with over without |
|---|---|---|---|---|---|
| 84 KB | 8 | 3.9 ms | 0.5 s | 0.8% | 0.99, 0.91, 1.05, 0.94, 0.98 in five pairs; their medians give 1.02 |
| 100 MB, paced by the members' clocks | 16 | 169 ms | 3 s | 6% | 1.14, in one pair |
| **100 MB, paced by bytes too** | 16 | 97 ms | 12.5 s | 0.8% | 0.97, in one pair |

## What was wrong, in order

**Every rank copied the whole model.** Equal pieces were stored once on disk, but only after each rank had put its own
copy in a store. The cost stretched the interval to about 7 s for 100 MB. With step 3, each of N ranks copies 1/N, and
the last rank to arrive spends about 20 ms, mostly hashing. For the nightly model it replaced four calls to the node
with one exchange, 1.7 ms to 1.4 ms, and left the holders nothing to fetch. The price is that a piece has one source;
if that machine dies, so does the generation.

**That made things worse.** The interval followed the members' own cost, so it fell to 3 s. With 8 members on 16 cores
nothing showed. With 16, the run was 14% longer: the nodes' copying takes cores from the members, and a step waits for
whichever rank lost its core. No counter in a member sees this. The guess that a few idle cores would always absorb it
was wrong, since a gang may take every slot.

**The holders spent their time on fresh pages.** Each used about 410 ms of CPU for 100 MB, mostly in the kernel,
clearing pages for 8 MB buffers that were used once. With 1 MB chunks, and one buffer for each piece, it is about 220 ms.
Chunks of 512 KB took about 460 ms, in Python. (These three are single runs on busy cores.)

**The default interval now also bounds changed state to 8 MB a second.** At 1 to 2 ms for each megabyte, that is 0.8
to 1.6% for any size of model, on full cores. A frozen part of a model counts once. Two other rules were considered,
and not built:

- Bounding the share of time spent saving would also count waits for fsync, which cost the gang nothing, and would
  stretch the small model's half second on any slow disk.
- Comparing the gang's pace during and between saves would adapt to idle cores, but the noise in step times is several
  times the effect.

The bound is needlessly strict where cores are idle: a crash then loses 6 s of a 100 MB model's training on average,
rather than 1.5 s. A 10 GB model is saved every 21 minutes. `checkpoint_every` overrides it.

## Reading it back

With 12 ranks on 3 nodes, the holders read a 64 MB model far more often than there were nodes: each rank fetched it, together with the epoch's
first state, and the holder hashed each part again for each reader. The member then kept all pieces beside the model that it had filled from them.

| Option | Verdict |
|---|---|
| A node's ranks divide the pieces, and meet at a barrier | A further collective at every start, and ranks must first agree on what they share. Not built |
| Read each piece from a holder only when it is unpacked | No memory, but a function may restore late, when the checkpoint has been pruned. Not built |
| **The first rank to want a piece puts it in the node's store, under a lock** | No new message. The store spills it first under pressure, and drops it with the generation |

That gave 12 reads of the model: two states, three nodes, and the holder's hash. The reader checks the digest anyway, so a holder now hashes its
copy only when a reader says that the bytes were wrong. That gave 6. Members copy a piece out with `pread`, one at a time, into the buffer that the array will use.
With a 256 MB model, a member's own memory is 1.22 models before a restart and after it. Its peak goes from 2.27 to 3.32, since the model, the
epoch's first state and the unpacked state exist together for a moment. Unpacking into the tracked arrays themselves would save that, and was not built.

[Many blocks](many-blocks.md) has what the datasets' records cost.
