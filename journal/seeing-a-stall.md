# Seeing why a job is slow or hung

A trial by a model that played a platform engineer found that a slow job could be understood only with a shell on its machines.
A stage that had been stuck for 38 s showed "0 s", because its time was set when a task ended. A timeout left the words "its timeout passed".
A log went with its node. After keyed retries a job "took 1 s" and its run 3 minutes, because a retry made a new record.
The options that lost below were weighed, not built.

## Running tasks are pushed

Asking the program on demand would cost nothing while nobody looks, but by morning there is no program to ask.
So the progress report carries the oldest tasks. The engine keeps its calls in a dict, whose order is their age, so a report never looks at the others.

| Cost, timed alone in CPU time, with 2,400 calls under way | |
|---|---|
| Noting one call's start and end | 0.8 µs, or 0.23 s for 300,000 |
| One report, of four a second: one running stage, or eight | 14 or 83 µs, and 0.7 or 4 KB |
| A node's look at its disk and at eight workers of ten threads, every 5 s, off its loop | 1.3 ms |

## Stacks are taken before the timeout

Taking them as the job ends would make the end wait for a profiler, and the program is told first and unwinds.
So the controller asks 20 s and 3 s ahead, for six processes at most, and ends the job on time with whatever has come.
py-spy reads from outside, so it works on a process that holds the GIL for ever, and needs no signal that the user's code may own.
It runs with `--nonblocking`, since a paused rank pauses its gang. A stack can then change while it is read, so a dump has five tries.

## The end of a log is in the controller's records

A copy on a second node could be whole, but a cluster that shrinks after the night loses both. The backup is optional.
The records are always there, but checkpoints wait behind their writes. So a node sends at most one write a second and about 16 KiB a second,
and the records keep 1 MiB a job. A whole log still goes with its node.

## Names and times

`setproctitle` would rewrite the command line, by which tools and tests find processes. The kernel's 15-byte name leaves it alone.

A job's time now counts from its first try, as a run's does. Leaving pauses out would need a list of intervals in both records.
A generation's end is recorded only when a controller returns, so an outage looked like training. A new leader now notes the last time in its records,
and the timeline is grey from there. For a run that is stepping, that is at most 10 s early.

Under Yama a process can name only one tracer, and a watched worker has named its supervisor. So there py-spy needs the operator's permission.
The test machine has no Yama, so that refusal was not run.
