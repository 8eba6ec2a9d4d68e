# Keeping links and disks busy while cores parse

Every large run had its logs in the page cache. With 0.3.0, a task asked for 8 MiB, waited, parsed them, and only then asked again. From S3, finding a
chunk's last line took a request of its own, and the chunk was then fetched from its start.

The roofline is the slower of plain downloading and parsing from memory. `benchmarks/preprocessing/scan.py` times both beside the scan.

## Options

| Option | Verdict |
|---|---|
| Two executors for each core | Twice the memory, and gangs would wait for twice as many to leave |
| A thread that runs the whole reader one chunk ahead | One request at a time, and it starts anew with each split |
| `posix_fadvise` for a local file | Linux caps each call at the device's own read-ahead, and S3 would need a second mechanism |
| **A task lists the ranges that it will read, and threads fetch a window of them** | One mechanism for both. Readers do not change, so neither do frames or blocks |

Only the last was built. For a disk, "fetching" is `splice` to `/dev/null` ([at first `sendfile`](bugs/reading-ahead-counted-as-writing.md)), which fills the page cache and copies nothing. For S3 the window is 24 MiB,
since it counts toward the executor's 150 MB. A text reader looks ahead for line ends before it reads on, so a small read never gives up a block.
Each task starts with an empty window, and other executors use the link meanwhile.

## Ranges must fit the store's parts

The first version cut each split into equal blocks, and took 1.7 to 2.8 times as long as plain downloading from SeaweedFS on the same host. That store
keeps objects in parts of 8 MiB, and reads a whole part for any range in it. These are its CPU seconds for 438 MB, in two runs:

| Whole objects | Four equal ranges | Aligned ranges of 4 MiB | **Aligned ranges of 8 MiB** |
|---|---|---|---|
| 3.3, 3.0 | 6.9, 7.0 | 6.7, 6.4 | 3.1, 3.1 |

A split from the middle of a file still asks for the header, for the start of the next split, and for two partial blocks.

## On one host

Four slots, and SeaweedFS on the same host, whose 32 cores had a load of 60 to 100 from other work. Server and parser competed for cores, so these
runs show the direction and cannot judge the target of 1.25. Each cell has two runs, of 1.75 and 1.31 GB, with the versions in turn.

| Seconds | From memory | Plain download | The scan from S3 | Against the slower |
|---|---|---|---|---|
| 0.3.0 | 3.5, 5.1 | 6.4, 9.6 | 58.3, 47.3 | 9.1, 4.9 |
| Now | 6.6, 5.1 | 17.9, 7.8 | 34.8, 20.6 | 1.9, 2.6 |

That host's disk read 2.3 to 3 GB/s, twice what four cores parse. There the scan of 4.4 GB from a cold disk took 1.03, 1.03 and 1.09 times as long as from memory.
With 0.3.0 it took 0.8 to 1.0 times, in a noisier spell, so reading ahead gained nothing that we could see on so fast a disk.

## On real machines

7.5 GB of logs, with the versions in turn. For S3, four machines ran SeaweedFS and seven of 8 cores scanned. For the disk, three machines each ran alone.

| The scan, over the slower of plain reading and parsing from memory | 0.3.0 | Now |
|---|---|---|
| S3, where plain downloading took 7.1 to 7.3 s | 1.43, 1.57 | 1.39, 1.25 |
| A cold disk | 1.58, 1.55, 1.58 | 0.94, 0.88, 1.31 |

So the target of 1.25 is met in three runs of five. The scans are short, and we did not profile the misses. Two of the disk's ratios are below one because the scan from memory was slow in those turns.
