# Receipts, and one ledger of writes

## The problem

Release 0.5.0 had three ways to know that a write had been made: notes in the job's log for the program, notes in the task manager for tasks and ranks, and
marks in the files' names across attempts. Each inferred from what a plan read. Eight known issues lay between them. A gang appended
its lost steps twice, and most rewrites that were repeated were refused, since nobody could tell whether the first had committed.

## The design

Two facts are kept apart. What a write *is* goes to the program's ledger before it begins, from tasks and ranks too. That it *was made* is an empty file that
its own commit moves into the folder, after the old rows have gone and before the markers do. Whoever completes a dead writer's commit also leaves that receipt.

A write is *ahead* of a caller if a lost attempt, task run or generation made it and the caller has not come to it again. `write_rules.py` matches a new call
with the first equal write that is ahead, so two equal writes of one task or step need no counter.

Answers to queries are held in the program's memory, and go to the job's log only when a write is about to replace their rows. A job that rewrites nothing
stores none.

## Where it differs from the first proposal

An earlier study (by a model) proposed receipts, and tried its rules only on modelled histories.

| The model | What is built | Why |
|---|---|---|
| A plain write cancels the folder's receipts | Only a write that the present attempt has come to does | After `double(t); copy(t, b); copy(b, t)` the copy had cancelled the first receipt, so a restart doubled twice |
| Any new write makes all later plain ones again | Each compares its own input | A scratch folder would have rewritten the features of an unfinished run |
| Two writes from memory to one folder are refused | They are told apart by their rows and their loop's round | A table of metrics for each day is an ordinary program |
| Other rows from memory are passed over if no earlier step is new | Only after a loss | In a retry they may be the user's correction, which would be dropped in silence |
| Other rows from memory after a new run are refused | They are written, if the retry has not opened the folder's files | Scores from memory must survive an edited retry |
| An append loop with its own marks is refused | It goes on if a `for` variable names the round | It is the usual backfill |

Equal rewrites in one attempt are still refused, also without a fault. A loop's variable could tell them apart, but a wrong hint would then skip or repeat
a round in silence.

## Wrong guesses

- A first write seemed safe to make again whenever a later one had replaced it. With `make(t)` above rounds that go through a second folder and are skipped by
  marks, that gave 2 for 8. A write now stays if the later one stems from it, or has rows from memory.
- A task's pickled function seemed to name the task across attempts. It holds the script's path, which is another in each, and a task then doubled its rows twice.
- A query seemed enough to know a rewrite by. But `concat([old, new]) if it exists else new` is another query the second time, and with a time in its rows, or a staging folder
  that had been made again, it appended twice. Stopping four programs at each point showed that in 7 of 64 histories. A rewrite is now also known by its place, and a remade
  folder by the first write that gave its rows.
- Cancelled receipts were to be renamed. A number in the name does the same without a second move.

## Cost

Medians in three alternating runs against 0.5.0, on a host with a load near 60, so only large differences count. A write of 100 rows took 46 to 69 ms against 39 to 47, and one of
400 files 1.0 to 1.7 s against 1.0 to 1.4. A query in a task took 15 ms against 6 to 15, since it asks the program three times. The code has grown: the new files have about
1,200 lines, where the study expected 250. Its model had no tasks, gangs, retries with corrected input or jobs of older releases.

## Did the rows come from the folder?

Rows from memory that differ in a retry are either a correction or the write's own result, read back with another library. Nothing in the rows shows which.

| Option | Verdict |
|---|---|
| Refuse | Safe, but it hits every job that publishes metrics. It remains for S3 and for workers |
| Write again | Applies a change twice in silence |
| The files' access times | `relatime` also counts the first try's own reads, and many mounts keep none |
| `inotify` from the retry's start | Chosen. It sees any library and any child process on the program's host |

## S3

[Commits](commits.md) left two faults there. A copy that the client gave up on could land after its write, or after the next, and the program alone made three
requests for each file while markers shut the table.

| Option | Verdict |
|---|---|
| Final names at once, and a manifest | Other libraries would read a mixture for the whole write, not only its commit |
| A folder for each version | Other libraries would read all versions |
| Multipart uploads that the commit completes | An upload completes only once, which would fence late requests for every reader. It needs further rights, leaves billed parts that no listing shows, and could not be tried on Amazon's service. [It later failed on SeaweedFS](bugs/late-s3-copy.md) |
| Receipts tell which files are dead | Chosen. It protects Drumline's readers only |

A part is dead if a later receipt covers its folder, and it landed within an hour of its own receipt. Without the hour, a partition that an operator restores
would be left out in silence. Readers delete nothing.

No system can swap many objects at once for a reader that only lists a prefix, so other libraries still wait. On a mock that takes 0.1 s a request, an overwrite
of 320 files made 963 requests while shut. It now makes 327, in 2.3 s on two executors. Deleting a thousand keys at once saves the 640, and executors divide the rest.
A Drumline reader takes the old rows if the copies would last over 10 s more. Below that it waits, since the old files would go under its query.
