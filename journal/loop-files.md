# A loop may read a file or change it

## The problem

A restart repeats steps, but files keep what the lost steps did. Release 0.7.0 [judged each read after a loss](own-logs.md), by times of change, extended attributes, the text of SQL, and whether a folder's name began with a dot.
It missed markers, hidden folders and any database but SQLite, and it refused only after a fault, when nobody is watching.

## Options

| Option | Verdict |
|---|---|
| A digest of every step | It compares only steps that ran twice and ended. The open cases were a step that was cut off, a drain, and state that matters later |
| Refuse tests of a path too | In a prototype that refused 9 of 21 ordinary uses, since Polars, Pillow and `makedirs` test before they write |
| **One folder that is saved, and one way for the rest** | It needs no guess, and a conflict shows in the first run. [The manual](../docs/saved-state.md#files-that-the-loop-reads-back) has the rule |

## How it works, and why

- **One supervisor for each member** sees opens, renames, removals, links and new folders. A process can have only one, so a replica's guard shares it. It starts before set-up, whose children need the filter too.
- **It asks the driver itself,** since the member may hold the GIL while it waits. A refused call fails with `EACCES`, and the member stops before the step can be saved.
- **Only changes decide what is right.** A read can be wrong only through an earlier generation's change. So checkpoints hold no reads, and the driver hears of at most 4,096. Later ones are checked against a copy of the changes.
- **The controller stores each unsaved change before it is made.** A checkpoint cannot know a marker that was made after it, and the driver may be lost too. A journal beside the file was ruled out, since nothing would say in which folders to look.
- **Names are put back before set-up,** by every rank, with a barrier before the loop. Nothing is deleted. A folder that holds others' files stays, and a saved file that lost steps renamed gets its name back.
- **`gang.folder` is `/proc/self/fd/1000`.** Variables keep paths, so the path must be equal in every process. A real path that is equal would be shared by twins on one host, and by a paused member and its successor. The price is that a command needs `resolve()`.
- **Trackers and imports are known by their frames.** MLflow's folders and databases can be anywhere, so no list of paths would do. An audit hook lets that one call pass.
- **A removed file is not put back.** A link beside it would fail `rmdir`, and an empty file in its place could pass for a model. The supervisor answers `stat` and `access` for it instead, and only a start that lacks a file has those calls in its filter.

## What was tried

With a kill in step 7 and no declaration, these ran to their ends: TensorBoard 2.22, MLflow 3.19 on files and on SQLite, Matplotlib, and `torch.compile` of PyTorch 2.13 with an empty cache. A half-finished run of 0.7.0 resumed, read its best file and had each line of its log once.

## Costs

Medians of 1,000 steps with one rank, in three alternating runs of each release, on a host whose load was above its 32 cores:

| | 0.7.0 | Now |
|---|---|---|
| A whole step that opens nothing | 11 to 14 µs | 10 to 19 µs |
| Opening a file to read | 23 to 25 µs | 105 to 159 µs |
| Appending a line | 136 to 145 µs | 153 to 210 µs |
| Writing a file anew, which asks the driver | 82 to 156 µs | 0.7 to 1.4 ms |
| Making a new file, which the controller stores | 0.5 to 1.3 ms | 4.4 to 6.6 ms |
| A whole `train` of one empty epoch | 102 to 147 ms | 180 to 221 ms |

Files in `gang.folder` or `unchecked` are never asked about.

## What was missed at first

[A later check](thirty-programs.md) closed native tests of a removed file, and a child's files under Yama. Four more gaps were closed after that.

| Gap | Rule | What lost |
|---|---|---|
| A changed file's size and times | The supervisor answers `stat`, and a log's `tell`, with what they would have been. Checkpoints hold those, and the driver knows by how much each file differs, so every rank gets the same answer | Cutting a log back needs no answers, but takes the lines of any other program that appends to it. Refusing the test would refuse `exists`, which is the same call |
| Files directly in `/dev/shm` | Only what `shm_open` opens, which its `O_NOFOLLOW` shows, and semaphores are memory | Watching all would store a note for each batch of a `DataLoader` |
| Set-up writes other contents at a restart | The first checkpoint has a digest of each file that set-up wrote. If one differs, no rank's loop may read it | Putting the contents back would copy any download into every checkpoint. Refusing every difference would stop a run for a time in `config.json` that nothing reads |
| A run from the backup has no notes | It stops at a test that finds a file which has changed since the checkpoint's loop began. Reads and listings need nothing, since the first run refused those | Notes in the backup would have to be written before each new file, so its outage would stop training. Written later, they would miss the last seconds. Stopping at an absent file too refused every loop that looks for a `STOP` file, so a file that was there before the run, and that lost steps removed, stays removed |

Only a restart of a run that has changed a file has `stat` in its filter. One then took 87, 88 and 380 µs against 3, in three alternating runs at a load of about 50 on 32 cores.
