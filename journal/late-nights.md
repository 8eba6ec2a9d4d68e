# Saying that a night will be late

**Problem.** A night runs unattended, and its model is needed in the morning. In a user study nothing said that a night would be late or had failed. `--timeout` only cancelled, and Prometheus counted failed jobs without naming one.

## The forecast

Drumline knew the time left of a running gang, but not what the program would do after it. The [timeline](job-timeline.md) of the series' last job says that. A line that tonight has reached marks how far along that job we are. What lies ahead of it is taken to last as long as it did then. What is under way takes the longer of last night's rest and its own present rate.

| Option | Why not |
|---|---|
| Last night's total, less the time so far | It never says late before the time is up, however slow tonight is |
| Only the work under way | It misses all that follows. It is what a first night gets |
| Scaling the rest by tonight's slowness so far | A wait in the queue says nothing of the steps' speed |

These were turned down on paper. The chosen rule was tried on `examples/nightly/unattended.py`, with 0.25 GB and three workers, once each at a load of 35. Each cell is the projected length in seconds.

| Night | Took | At 10% of it | 25% | 50% | 75% |
|---|---|---|---|---|---|
| The first | 12.7 | none | none | 10.9 | 10.5 |
| The same again | 13.2 | 12.7 | 12.8 | 13.3 | 13.8 |
| Three times the epochs | 20.5 | 13.2 | 13.1 | 23.0 | 22.2 |

The third night's first steps came at 29%, and nothing could show its length before them. No night of hours has been forecast yet.

A first step is slow, and so is a first forecast. So the status shows each forecast at once, but a notice waits until it has been late for 1% of the job's time, or a minute. If that was a false alarm, the second notice, `overdue`, still comes when it is true.

## The notices

- **The leader posts,** since `submit` may be detached or dead, and the program may be what was lost. A notice is stored with the job's end and posted only then, so a new leader finds what is left. That makes it at least once, and each has an id.
- **A URL, not a command.** The study asked for `--on failed=COMMAND`. That would run users' code on a controller, with the cluster's token.
- **Each post is a process,** with an alarm of 20 s. A thread cannot be ended while a receiver drips its answer or a name server hangs, and an HTTP client in the leader's loop would cost every controller its imports. At most eight run at once.
- **The URL has a record of its own.** It is sealed as all records are, and goes with the last notice. An error is told by its class or status, since the library's text has the URL.
- **A key keeps its first due time.** Otherwise cron's retry at 06:30 would be due at 06:00 of the next day, and no longer late.
- **`submit` waits up to 5 s for the last notice,** since `drumline slurm` stops its cluster as soon as the job has ended.

## What an independent check (a model) found

| Fault | Mend |
|---|---|
| Each job of a series forecast all those before it, every second. A backfill of 200 keys made 20,100 forecasts a second on the leader's loop | One pass keeps a running sum: 200 |
| A night that `submit` refused, as for a missing file, posted nothing. Nor did a retry behind a stuck key | `submit` posts `refused`, and the leader tells the retry |
| `submit \| head` would post `unreachable`, since a broken pipe is a `ConnectionError` | It posts nothing |
| After a mistyped URL, the corrected one waited for up to an hour behind each unsent notice | They go to the newest URL |
| A step's `dl.stop(3)` was told as "has finished", and was the series' last success in Prometheus. A gate that refused every night's model raised no alert | The text has the code, and only 0 is a success |
| Under `drumline slurm` or `drumline node`, every program and worker inherited `$DRUMLINE_NOTIFY` | A node drops it |
