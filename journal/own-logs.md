# Files that lost steps wrote

[A rule](loop-files.md) has since replaced all of this but the removal of repeated lines.

## The problem

A loop appends a line to a log in each step or epoch, and code below it reads the log, to plot it or to choose the best epoch. After a restart, the log has the lines of the lost steps too.
It lacks lines if set-up opened it with `"w"` again, or if the rank is now on another machine. Release 0.5.0 knew only a log's size. It cut off a repeat that was equal byte for byte, and otherwise printed a notice.
It did not know logs that were held open, or any file that was begun after the checkpoint.

## Options

| Option | Verdict |
|---|---|
| Make the notice an error | It was tried before 0.5.0 and undone. A fully trained run that only plots a log with times in it fails after any restart |
| Cut the file back at the restart | Other runs of a sweep may append to the same file, and nothing says whose bytes are whose. It also cannot bring lines back |
| Give readers a corrected view, by replacing `open` | NumPy keeps its own reference to `open`, and the file stays wrong for the program |
| Judge files by their times | A resume would refuse any file that was made between the two runs |
| **Save a log's contents, and put the file right only when the loop reads it** | A run that never reads its log changes nothing. One that does gets the lines of a clean run, also on another machine |

## How it works

A checkpoint holds up to 4 MiB of a rank's logs, after their buffers are flushed. At a restore the rank notes the file's size. From then on the right log is the saved contents, followed by what the file has past that size.
The program keeps these splices, since one rank may read what another writes. Ranks that share a log save it at different moments, so it counts as known only if they agree.

A member tells the program before it first writes a file that its last snapshot did not know. So a restart knows what lost steps began. Reading such a file before the step that made it is refused. Refusing any read would stop every loop that caches what it computes.
We first renamed these files at the restart, to give them their state at the checkpoint. That was wrong: a marker that says "already sent" or "already crashed" is meant to outlive a restart, and 35 tests that use one never ended.

Whatever is taken out of a file is kept beside it, because it may be another program's.

Joining two parts is right only for plain lines of one writer. An independent check (a model) found a gzip log damaged by it, and a sweep's other runs' lines moved out of
their shared log. Both are now left as they are, and reading them stops the run. See [the bugs](bugs/spliced-logs.md).

## Whose lines, and native reads

| Option | Verdict |
|---|---|
| Put every log right at the restart, so that no reader need be seen | It would also take the lost steps out of logs that are never read, which are often the only record of why they were lost |
| Move a wrong file aside at the restart | A test of whether it exists would then go wrong unnoticed |
| A seccomp supervisor for each restarted member | A process can have only one, and submitted jobs and copies have theirs |
| `inotify` | It does not say who read, so `tail -f` would stop a run |
| **`fanotify`** | Without rights it names only the watcher's own reads, and only afterwards. That is soon enough, since members look before each snapshot. A log is then put right by one more restart, and any other file stops the run |
| A file beside each log, which says whose bytes are whose | It would show in the user's listings, and in the watch of a submitted job's files |
| **An extended attribute** | Before each append, the writer notes from where the file has been its alone. A restart takes out nothing beyond that. Another attribute repeats the notes that the program gets, so they outlive it |

The audit event of an `open` does not give the file object, so it is taken from the collector's youngest objects. Replacing `open` would miss libraries that keep their own reference.
Our first search used `itertools.tee`, which ended up holding itself. The loop was then thought to read through a hidden iterator, and was not saved.

A file that a lost step made counts as a cache only if no later step changed it, and the repeated step does not write it after reading it.

## The trail of opens

We were wrong to reject a supervisor. A restarted member now shares a submitted job's, or starts one, and gets each open of its process tree with the file's time of change.
That shows children's reads, needs no list of names in advance, and tells whether a log was read before another rank put it right. A run without a loss pays nothing.

| Option for files that nothing noted | Verdict |
|---|---|
| Watch every run's writes from its start | Each member would need a supervisor, also in runs that lose nothing. It would close most of what stays open |
| Refuse any file that changed between the checkpoint and the restart | It would stop a loop with a cache, and a resume after a bad input file was mended |
| **Refuse such a file once the rank has both read it and written it** | The repeated steps' write shows whose file it is |

The snapshot's time is from the kernel's coarse clock, so a write in the few milliseconds before it counts as lost. A file server's clock is taken to agree with the host's.

Lines with no stamp are no longer moved on any file system. That refuses some runs on an older NFS, but moving lines needs evidence of whose they are.

## Any file of the lost time

That rule missed a file that the reader never writes, so we took the second option after all. Watching from the start would give every member a supervisor, end `sudo` and let signals interrupt opens in runs that lose nothing, and its notes would still need extended attributes.
The price is that a native cache in a visible folder is refused. These keep other programs clear:

- The lost time runs from the snapshot, or the end of that rank's set-up, to the next generation. Before a resume it ends a second after each earlier run did, so a mended input is read. After a lost program it ends as the next begins, and with no checkpoint it includes the first set-up.
- The snapshot's time is now that of a file which it touches until the time moves, so a model saved just before is not lost. Before Linux 6.13 that waits for a tick. This was not timed.
- A checkpoint carries the lost times, since it may be from amid repeated steps. That also tells a copy, whose guard then leaves its trail.
- That second refused a file which the program rewrote just before it resumed (generated loop 153). No bound on time tells that from a late member's write, so between its runs a program notes the exact version that its own Python rewrite leaves. It does not listen before its first run.
- `torch.compile` keeps its cache in a visible folder, but names that in a variable.

An independent check (a model) killed a member, and a program, under `torch.compile`, numba's cache, HDF5, SQLite and DuckDB. DuckDB was refused, since it reads its header first. Such a read no longer counts.
A cache that Polars writes now gets the attribute `user.drumline.made`, with its step and time. Comparing that with the present step let an early read pass, since the trail is read late, so after a loss it is read before each step.
Other native caches would need the time of every lost step, which nothing keeps.

## What stays open

A copy of a rank lags behind its twin's lines, and so saves only sizes.
The cost was not timed. It is one call to the program for each new file, and one read of the logs for each snapshot and epoch.
