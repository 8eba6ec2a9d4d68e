# Fewer row bytes beside the gradients

## The problem

Fernhollow's night needs 524,288 rows of 76 bytes every 8.4 ms, which is 4.7 GB/s. In 0.2.0 every row crossed the network
in every epoch, uncompressed, in ranges of 64 KB. On 12 virtual machines of 8 cores, 64 workers of 2,048 rows took 8.9 ms
a step with rows moving, and 5.1 to 6.7 ms with none. The p99 step was 21 ms, against 7 to 13. Members hardly ever waited
for rows. The node and the tunnel took their cores, and the gang waits for whichever member was interrupted.

## The roofline

With 256 workers on 32 machines, each member's machine takes in 148 MB/s. With 128 on 16, it is 296 MB/s.
[Plain sockets](real-machines.md) in the loader's pattern gave the slowest machine about 200 MB/s, with the cores otherwise
idle. So no tuning of the transfer could hide it: the bytes had to go.

| For each row delivered | Bytes on the network | Member's CPU |
|---|---|---|
| Strips, as in 0.2.0 | 76 | 30 ns, to pick it into a batch |
| Compressed | 44 | 62 ns |
| Compressed and kept, once the copies are complete | 3 to 4 | 62 ns |

The bytes follow from the ratio below, 3% of chunks read twice, and the 91 to 94% of ranges that are at home. The CPU was
measured with batches of 8,192 rows. Between machines that work is done while the gradients are on their way. So the floor
is the step with no rows moving. A first epoch cannot reach it, since each row must come once.

## Options

`python -m benchmarks.training.row_traffic` lets the designs take turns on one cluster, with the nightly model, TLS and
every epoch checked. Figures are the mean step in ms, with the p99 in brackets.

64 workers of 8,192 rows on 32 machines of 4 cores, and 9.6 GB of rows. These are single runs of 240 steps an epoch.

| Design | First epoch | Later epochs |
|---|---|---|
| Strips | 19.0 (32) | 19.3 (31) |
| Ranges of 128 KB, in buffers of 4 MB | 20.8 (51) | 20.1 (34) |
| Those, compressed | 18.5 (44) | 18.3 (26) |
| Those, kept on the member's node | 21.7 (54) | 16.0 (24) |
| **Compressed and kept** | 19.0 (45) | 15.3 (22) |

64 workers of 2,048 rows on 12 machines of 8 cores, and 4.8 GB of rows, in three turns.

| Design | First epoch | Later epochs |
|---|---|---|
| No rows | | 5.1 (7), 5.5 (10), 6.7 (13) |
| Strips | 11.1 (55), 9.7 (31), 9.5 (26) | 8.8 (22), 8.9 (21), 9.0 (22) |
| **Compressed and kept** | 8.0 (23), 7.5 (35), 8.1 (30) | 6.0 (10), 5.8 (11), 6.4 (11) |
| The same, with chunks of 256 KB | 7.8 (29), 7.1 (21), 6.6 (18) | 6.4 (11), 6.0 (13), 5.7 (10) |

Larger reads alone gained nothing, though the earlier trials had named them as the next thing to try. Keeping rows is
most of the gain. Chunks of 256 KB may help the first epoch, but by no more than the floor drifted, and they mix less well.

The whole job, three epochs of 9.6 GB on those 12 machines, with stores of 1.5 GB that the shuffles have filled. Two runs
each, in turn:

| | Mean step, ms | p99 | Whole job, s | Peak in stores and on disk, GB |
|---|---|---|---|---|
| Strips | 9.5, 9.8 | 28, 26 | 37.4, 37.8 | 20.5 |
| **Compressed and kept** | 7.0, 7.7 | 14, 25 | 30.5, 31.3 | 21.8 |

That is a quarter of the night's rows a step, on a quarter of its machines.

## One host

With chunks of 128 KB for its 16 ranks (`1a3d9fc`), `host` took 29.2, 23.3 and 26.4 s for five epochs, against 24.6, 18.4 and
18.4 with strips. The machine lost more time to its neighbours in those runs, so the cause is not settled, but the median step
was 1 to 5% longer too. `tight`, which was compressed, spent 7% of a step on its batch in place of 5%.

So gangs under 32 now get chunks of 64 KB in buffers of 2 MB, the shapes that strips have, and `tight` stays plain. Its peak
is 1.9 times the rows even so. After that, on each of 12 machines alone, with 4 ranks and three turns, the mean step was
0.83 ms against 0.84 with strips in the first epoch, and 0.82 against 0.80 in the second. Single machines differed by up to
15% either way. `host` itself was not timed again then.

Three later pairs at the `host` size gave mean steps of 1.30 to 1.43 ms, against 1.16 to 1.34 in 0.2.0. But five more runs of the new code alone, on a quiet
host, spread from 1.17 to 1.48. So we ran both versions once on each of 32 machines alone, with 2 ranks and in both orders. The step was 17 µs longer in
750, with a standard error of about 19. The share for taking a batch did rise, on every machine, from about 5.3% to 6.6%, which is about 11 µs. A profile
puts that in snapshots, which take 4 ms against 1 now that they save the loop's variables, and in looking for a buffer to decompress. Both were left. [A later profile](start-up.md#host-snapshots) cleared the second.

## Compression

The 2.65x that byte planes and LZ4 gave on shuffled logs did not carry over. Feature rows are mostly floats.

| Chunk | LZ4, as stored | With padding | Decompressed, GB/s | LZ4HC | Zstandard 1 | Planes of 4-byte columns |
|---|---|---|---|---|---|---|
| 16 KB | 1.62 | 1.54 | 3.2 | 1.77 | 1.78 | 1.37 |
| 64 KB | 1.79 | 1.68 | 4.1 | 2.02 | 1.90 | 1.54 |
| **128 KB** | 1.87 | 1.76 | 4.7 | 2.14 | 1.90 | 1.62 |
| 256 KB | 1.87 | 1.81 | 4.9 | 2.27 | 1.90 | 1.71 |

LZ4HC compresses twelve times more slowly, and Zstandard decompresses at 1.3 GB/s.

- **Chunks are padded to one length.** It costs 6%. Without it the driver would hold an offset for each chunk, 190 MB at
  Fernhollow's size, or each read would need a second request.
- **The stored form is not recorded.** Sizes and digests are those of the plain bytes, so another version of the codec,
  or another choice of what to compress, changes no run.
- **A buffer is decompressed a little in each step,** and in the same steps on all ranks. For the same reason all ranks'
  buffers end at the same row, though that splits one chunk in 32 between two buffers.
- **The first version (`e0dc347`) compressed wherever it could, which was wrong.** On one host, a member that only reads took
  0.38 and 0.42 s of CPU where it had taken 0.12 and 0.22. With 1,000 sorted labels, whose ranges are shorter than a chunk,
  it took 1.2 s in place of 0.23. Now rows on one host stay plain if they take under three quarters of the stores, and so do
  blocks with several sorted labels. All those cases are level with strips again. A block with one label may only have a
  constant column, so it is compressed, in chunks an eighth as long.

## Rows that stay

Each chunk has a home rank, and each block's chunks go to the ranks in turn. In each epoch one chunk in 16 is traded, with
those for which the home has no room in that window. The ranks' row counts and the windows are as before.

| Where the rows stay | Verdict |
|---|---|
| Make each block on its reader's node | Not built. A packed gang leaves no free slot there, and holds only part of the machines that preprocessing needs. A rank would also see a few whole blocks, and no sample of all |
| Move blocks to their readers' nodes | Not built. It saves a copy, but a lost member's machine would take more rows with it, and every move of the gang would move the data |
| The member pins what it has read | Not built. It is the least code, but the store could not take the memory back when its disk is full |
| **The node keeps a copy that it may drop** | The driver knows nothing of it, so recovery is unchanged, and a miss is only a fetch |

Copies displace shuffle outputs to disk, but never rows or values. They are not made of rows on the same host. They end
with their member, so the epoch after a restart is as slow as a first one.

## Mixing

`python -m benchmarks.training.shuffle_window chunks`: the loss above that of shuffled input after one and two epochs,
with 4 ranks and 5 seeds. *Unseen* hides the sorted labels from the plan, and stands for any order that it cannot notice.

| | By time | 10 labels | 100 labels | 10, unseen | 100, unseen |
|---|---|---|---|---|---|
| Strips | 0.5%, 0.0% | 0.1%, 0.0% | 0.0%, 0.0% | 3.4%, 0.0% | 25.9%, 0.2% |
| Chunks of 128 KB, each rank in its own order | 0.5%, 0.0% | 0.3%, 0.1% | As strips | 3.4%, 0.1% | 25.9%, 1.0% |
| The ranks evenly apart in each arc | | | | 3.5%, 0.0% | 26.0%, 0.5% |
| **The same, with 64 KB for a small gang** | 0.5%, 0.0% | 0.1%, 0.0% | As strips | 3.4%, 0.0% | 26.0%, 0.2% |

With 128 KB, the last cell is 0.3% for 8 ranks and 0.2% for 16, where strips give 0.1%. So small gangs get 64 KB.
Windows with over 32 sorted labels keep strips.

Trading nothing by choice gave the same losses, since a step sums over all ranks. The trade stays for models that compare
the rows of one rank's batch, which were not measured.

## What is still poor

- Copies need room. At Fernhollow's size 16 machines of 64 GB hold under a third of the compressed rows, so most would
  still cross the network. [Paced reads](paced-reads.md) has what that costs. Copies on the members' disks were not tried.
- Rows and copies together take about 1.1 times the plain rows, where the rows alone take 0.57.
- Blocks with text or lists are not compressed, and input with many sorted labels gains nothing.
- The driver spends 0.11 to 0.14 of a core on assigning 4.8 GB/s to 64 to 256 ranks, as it did with strips.
