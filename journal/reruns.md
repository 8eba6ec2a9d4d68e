# Recognising the calls of a program that starts again

## The problem

A submitted program's successor matched `train` calls by their order, and simply ran everything else again. Three small
programs showed what that costs. A sweep in four threads got other trials' results, with no error. A finished
`write_parquet` ran twice, which doubled an in-place transform, or replaced the files that the checkpoint had pinned. A
filter on `now()` changed the data's fingerprint, and the job ended.

The two possible mistakes are not equal. Taking a call for another gives a wrong result. Failing to recognise a call
costs time. Every doubtful case below was settled for the second.

[Rules instead of guesses](#rules-instead-of-guesses) is today's design. The sections before it describe release 0.3.0.

## Training calls

| Option | Verdict |
|---|---|
| Order | Wrong for threads, for sets, and for a random search |
| Order within each thread, or the call's line | A pool gives trials to other threads, and all trials share one line |
| Require a unique `name` | Breaks existing programs, and `f"trial-{i}"` with a random rate is still wrong |
| A digest of `fn`, its values and its data | Never wrong, but the "last 30 days" program starts from step 0 |
| Replay the clock in the successor | Needs a patched `datetime`, and breaks the program's own timeouts |
| **That digest, with times set apart and compared with the clock** | Chosen |

Only the first and the last were built. A time counts as a reading of the clock if it has moved by about as much as the
clock did between the attempts. That is strong evidence for a time in microseconds. It is weak for a date: after
midnight, a backtest's next day looks like today's reading of its last one. So rounded times match only an unfinished
run, from the main thread.

Recognising the call is not enough, since the run needs its first rows. The note keeps the pickled settings of the plan's
nodes that hold a time, and the successor puts them back. The controller then compares the fingerprint as for any resume,
so a replay that fails is refused. Storing the whole plan was rejected, because it can hold a large frame and S3 keys.

**Two mistakes in the first version,** both found by reading it. A model built at random at the top of the program made
every attempt's call look new, so such a program lost a checkpoint that it used to keep. And calls that differed only in
an `ObjectRef` were matched by order, which is the original defect again. Both kinds of value are now left out of the
digest, and may differ only when there is exactly one candidate. Plain arrays are not treated so: an untracked random
projection would be combined with weights that were trained on another.

## Writes

A write cannot be known by its plan, because an in-place transform changes its own input's schema. It is known by its
folder and call stack. A note that it finished is not enough either, in both directions. The program may die between the
last rename and the note, and it may begin by deleting its output folder. So the folder decides: the files' names carry
a tag of the call, and a marker file is there until all are in place.

Skipping has a cost that repeating did not. A loop that reuses one scratch folder would read the last round's rows in
its first round. Writing such a round again at once destroys the files of the run that is to be resumed. So at first it
was written again only if a query read the folder, which a finished `train` call does not.

### One staging folder for every round

The independent check showed that this was wrong twice. A loop that read the folder with Polars got round 2's rows in
round 1, since no query announced the read. And a loop that skipped its finished days got day 1's result for day 3: the
write took day 1's note by order, and the `train` calls were identical, since files counted only by path.

A write is now known by its dataset too, and one whose files were replaced is made again at once. Each real write gives
the folder a version, which is the call's index and the attempt. The notes of runs and of other writes hold the versions
that they read, and must agree with those of the new attempt.

| Option for a run whose input was written again | Verdict |
|---|---|
| Keep it if the write's plan is the same | Wrong if the plan reads a file that the program downloads for each day |
| Compare the files' contents | Would keep finished rounds, but reads all that is written, and needs the same bytes each time |
| A flag in memory for each rewritten folder | A third attempt skips the write, and takes the first attempt's run |
| **A version in the notes** | Chosen, and the only one built. A loop over one folder trains its finished rounds again |

The first draft redid every replaced write that was not in place. Reading it showed a new wrong result: a loop that writes
`a` to `b` and `b` to `a` would start over from its last round's rows. A write whose input a later call has replaced is
therefore treated like one in place.

## Loops that skip their finished rounds

Calls that differed only in a file that `fn` reads, or that other code rewrites, still went by order. A loop that skipped
two finished days got day 1's result for day 3, and its in-place write was passed over as already made. At first we saw no safe
default: after one finished day, the second day's call looks just like the first day's made again. But that is true only
of the call. The program around it knows which day it is.

| Option | Verdict |
|---|---|
| Never reuse a run that has ended | Safe for `train`, but every sweep trains again, and it does nothing for writes |
| Record the files that `fn` opens, through an audit hook | Blind to Polars, databases and servers, and to writes. Built as a second line, for calls that no loop of the user's surrounds |
| Compare every variable on the stack | A timing or a temporary folder would cost a long run its checkpoint |
| **Compare the variables of the loops around the call** | Chosen. It does not matter how the round's values reach `fn` |

An unfinished run needs only the loops' counters to agree, since a program does not skip what has not ended. A run that has
ended needs the rest too. Its files are digested as the call returns: a program that died before that never saw the result.

A changed file counts only if this attempt changed it. Otherwise a program that starts from `model.pt` and saves its result
there would train a second time, on its own result. Only the members of submitted programs get the hook. It made a call of `id` take
0.18 to 0.36 µs instead of 0.08 µs, on a busy host.

For a write in place, both mistakes give wrong rows, so there is no safe side. In `for column, mean in means.items()`, the
second attempt computes other means from rows that are already centred, and the round only looks new. So a round is new only
by a name, date, path or count, or by an item that the source spells out. Where only other values differ, the write is refused.
That refuses this example, which used to go by order and be right. It cannot be told from a loop over pairs of a name and
a rate that skips its first pair.

Fourteen further programs found five that the first version still got wrong: loops through `map`, a thread pool or recursion,
and a fixed `range` with a `break`. The arguments of the functions on the stack now count for a run that has ended. They do not
for an unfinished one, since a `main` that is given a temporary folder would lose its checkpoint.

### One round for each start

Such a program has no loop, so its calls still went by order. Comparing every variable was rejected above, because of timings and
temporary folders. The bytecode shows where a variable came from, so those can be left out, and the remaining names, dates and whole
numbers are compared. That list of volatile sources is incomplete, but a miss only trains an ended run again or refuses an in-place write.
The same reading finds a loop whose items come from Parquet, which may be the folder that it rewrites, so its items no longer name a new round.

### Turning the burden of proof round

The independent check then found `while state["round"] < 3`, `while self.round < 3` and `range(3 - done())`. Each lost an in-place
write in silence, and 0.2.0 was right on them. The three patches above shared one fault: a round counted as the same unless a
listed kind of variable differed. Now there are three answers. A loop is blind until something identifies its round, "the same" and
"another" each need evidence, and all else is in doubt, which trains again or refuses the write.

| Option | Verdict |
|---|---|
| A deep digest of all the state, and nothing more | `while pending()` has equal state in every round, and `range(start, 3)` has another `start` in the same round. Kept as the second condition |
| A program can skip only by what was written after the call, so watch its side effects | Not built. An audit hook misses an open SQLite connection, Polars and servers, so its silence proves nothing |
| Refuse every in-place write in a loop | Refuses the inbox loop, which 0.2.0 got right |
| **A key for each loop, which must be shown to identify a round** | Chosen |

An index into what is left to do starts again at 0, and a list may hold one item twice. What skipping does not change is the
distance from the end. So a `range` counts by its end, and a list by the items that are left. Frames do not show their iterators,
so these are found through the garbage collector. Describing a round took 30 ms of CPU time in a small program on a busy host.

The generator in `tests/training/rounds` has 50 shapes of loop, with progress kept in a file, a folder or SQLite. It stops each
program at every point between its calls, and compares the restarted program with one that ran straight through. It found two faults
in the first draft. A variable that only the first start sets refused 138 of 215 cases. And `map` over a count was wrong: small
numbers are shared objects, so the search found one of our own iterators.

Two further sweeps of 102 programs gave 586 stops and no wrong result. All 90 with `train` were right. Of the 496 with writes, 174 were
refused. None of those was in the 22 shapes that name their rounds: the other 28 are chosen to be hard.

`load_checkpoint` had the same fault. It passed over every run that the attempt had not claimed, and so over those of skipped rounds,
and gave last night's model. Loads are now noted, and pass over only the runs that followed the same load.

**What is left.** A program with no loop and no variable for its round gets the first start's result. A loop that fetches one name
for two rounds is taken at its word, and so are a pool's items, and items that are computed from the rewritten folder by something other
than the usual Parquet readers. The code grew, which was not the plan: evidence of a round takes more than a list of suspects.

## Rules instead of guesses

Release 0.3.0 failed in both directions. A tracker's run id in `fn`, or a file that landed after a `Scaler` was fitted, sent a
named run back to step 0. And `for name in ["latest"]` gave the second day the first day's result. Each patch above had added a
shape of loop, and each check had found another. So the 650 lines that read source, variables and the heap were deleted.

The code did not shrink: the three `reruns` packages have about 1,850 lines, against 1,465 before. What went is the part
whose behaviour no reader could predict. The manual's page went from 1,201 words to about 500.

### A value that differs

| Option | Verdict |
|---|---|
| Take the name at its word | A rate from a random search would be changed in mid-run |
| Compare the steps after the checkpoint | Blind to a value that a tracked optimizer or the first weights took in, since the checkpoint puts the old one back. And the program may die before any later step is stored |
| Hold each commit until a later step is stored | Not built. A long step would delay its checkpoint |
| Compare the first steps | Blind to a value that the code below the loop uses, which is all that is left of a finished run |
| **The first steps, and then the later steps or the code below the loop** | Chosen |

The first steps run in an unnamed run of their own, so that they can neither save over the real one nor shadow its name. That
run first opened its own inputs. The fault test in which a successor must adopt the surviving blocks caught it: 228 scans were
made again, where 96 are allowed. It now borrows the unfinished run's inputs. The code below the loop runs on the final checkpoint,
which also saves the model into the new attempt's temporary folder. Small PyTorch, XGBoost and Lightning programs that held a
fresh id and folder all kept their runs, whether killed in mid-run or after it.

Steps cannot be compared at another gang size, on another kind of processor or with `deterministic=False`. Going on would keep the
checkpoint, but might mix two rates in one model, so a new run begins. A gang with `min_workers` that loses a machine along with its
program meets this, unless the id is in `dl.once`. Three steps are evidence and no proof: a value that is first used in a
later epoch takes effect unnoticed.

Equal calls of one job get the same trial, since something unseen may tell them apart.

### Late files and times

| Option | Verdict |
|---|---|
| Record each encoder's fit | Misses a mean that is computed by hand, and a vocabulary can be larger than a record |
| Give every query the run's listing | Wrong if a file landed between the fit and the call, which is usual when the fit takes an hour |
| Replay every listing of the job, in order | A loop that skips finished days would see the first day's files |
| **The unfinished run keeps each query that led to it** | Chosen. Once the program is back at the run, or asks more often than before, it sees the present |

A record holds 1 MiB, so a listing is kept as a digest and four bytes for each file. That is 200 KB for 50,000 files, and the
limit is about 190,000. Past it, a late file begins a new run. Beginning a query over 50,000 files took 0.93 to 1.02 s in
a submitted program, against 0.68 to 0.72 s, and over one file about 1 ms against 0.3 ms, on a busy host.

The second day's file had the size of the first, and can have its time too. So inodes and ETags count. Only an unfinished run on
another machine goes by size and time, since that machine may have its own copy.

Polars opens files unseen by the audit hook. So a file also counts if a string or path in `fn` names it. A wrong guess
there only repeats work. A file that an earlier attempt changed after the run is either the run's result or the next round's
input, and is refused.

### Writes in place

`write; mark done; die` and `write; die` leave the same notes, and the next call is equal in both. One must be applied and the
other passed over, so no rule without a key is right for both. Two things do tell: a key, and an unfinished run after the write,
since no program skips ahead of that. All else is refused, including straight programs that 0.3.0 got right by their line
numbers. That is the main price of this design.

Whether a plan reads a later write's rows is now read from the tags in its files' names. That replaced the writes that were owed
until a query came, and with them the import circle.

### Seeds, names and `once`

Seeding when Drumline is imported would overwrite a seed that the program had set above that line, and miss earlier draws.
`sitecustomize` would reach child processes. So a small starter seeds, and then runs the script as `__main__`.

A name's answers are recorded in order, for each run of that name that the program has come to. The first version also recorded
what a thread saw while the run was going, and so told the next attempt that a finished run had no checkpoint. A program that
skips a finished round by its own marks asks the first round's question again, and gets its answer. If it then trains under that
name it is refused. If it only loads, and no more often than before, the question is the same. A program that skipped all its rounds then scored
with the model from before them. So the note has digests of the lines that asked, and a question from other lines is refused if a run has finished since. Giving it
the newest run would be a guess, since a retry may have edited the line.

### Evidence

The generator in `tests/training/rounds` now crosses ten shapes of loop with five kinds of call. Seeds 0 to 49 gave 293 stops and no
wrong result. All 159 with runs or staged writes were right, and so were all 81 writes in place under a key. Of the 53 without a
key, 45 were refused.

In the random-fault runs, submitted programs now hold a fresh id. Fourteen seeds of three epochs, chosen because they stop or kill
the program, passed under 64 faults. A job that 0.3.0 began, with a write in place and a filter on `now()`, went on from its
checkpoint after the upgrade.

### Jobs that 0.3.0 began

Their notes lack the digests of data and code, so a finished run cannot answer a call and is trained again. An unfinished one is
matched by the old digest, which leaves out the round. That was wrong: three equal warm-started rounds, upgraded in the third, gave
240, 120 and 180 in place of 120, 180 and 240, because the first call took the third's run. Training anew instead is no remedy, since a
program that skips its finished rounds would then start from the first checkpoint, and the code that read loops is gone.

So a call is refused if it equals several old runs. The refusal for a file that a finished run read, and that has changed, covers old notes too.
Refusing every job with a finished run would be simpler, but would stop the common program of one finished run and one half done.

Loads were at first refused only at the next call to `train`, and only if that did not repeat the finished run. That left three wrong results for a program
that skips rounds. A second round that differs only in its rows repeats the first, and started from the checkpoint before it. A run under another name was never
checked. And a finished run of 0.1.0 or 0.2.0, which kept no notes, answered the first call with its name. Now the load itself is refused if a run of that name
ended after the old question, and no ended run of an earlier release answers a call. The price: a warm-started job that is upgraded between its run's end and its own is refused,
where it used to be trained again. An old write is passed over only if it is the one with its plan, since the first round could otherwise read the last one's staged rows.

## The fingerprint

Version 1 hashed a pickle with bytecode in it. It changed with Python's version, missed edits to an imported class or a
default argument, and hung on the repr of Drumline's dataclasses. Version 2 hashes syntax trees and an explicit form for
each kind of value. Source text would have counted comments as edits. A function's source is used only if compiling it
gives the code that is running, since the file may have been edited after the import. The 26 plans of the golden test
have the same fingerprints on Python 3.11 and 3.15.

## Runs on files that were misread

| Option | Verdict |
|---|---|
| Keep the old readers for old runs | Goes on training on wrong rows, and keeps their code for ever |
| List the known misreadings, and look for each | Needs a whole scan for a row of bare separators, and refuses runs that never used the column |
| Rely on the digest check of blocks that are made again | A run in its only epoch never reads its consumed blocks again |
| **Make every saved block once more, before the first step** | Chosen. It costs up to one pass, once |

Runs were stopped at step 13 by the real 0.1.0 and 0.2.0, on five files each. Clean CSV, NDJSON and Parquet resumed from
step 12 with the result of a straight run on the old release. Ids with leading zeros were refused by their type, and
empty spreadsheet rows by their count: 300 rows instead of 302.

## Two rules from the independent check

Both programs skip finished days by marks of their own, and both ended with a wrong result and exit code 0.

- **A number that matters late.** Day 2 differed from day 1 only in a decay that begins in the second epoch. Its first steps and the code
  below its loop were the same, so it got day 1's result. A finished run has no checkpoint from which to repeat its later steps. Never
  answering would train a whole night again for a tracker's id. So it answers only if texts, paths or times differ. A process id now costs
  a new run. A schedule's name that mattered late was still missed, until [fresh names](#fresh-names) replaced this rule.
- **A round on top of itself.** A day had ended, but was not yet marked. The next attempt skipped the earlier days, asked for the name, got that
  day's result, and trained the day again on it. With equal code and data this cannot be told from the next day, so it is refused. Rounds on the
  same rows are then refused after the mark too, where they used to be right.

The digest of the first rule at first dropped some numbers too: those in a set, a `Decimal` or a Polars table, whose forms are text, and any
between 1e9 and 4e9, which passed for times. They count now, and a number is a time only within a month of the present.

## Files have a coarser clock

A program that saved a run's result over that run's input was once trained on its own result after a restart, in a full test run. The rule refuses a file that changed after the run's end.
But the kernel stamps files from a clock that lags by up to a tick, so a write just after the end seemed to precede it. The rule now allows a second. A change that really came
before the end is in the digest, and never reaches the rule. The test sets the two clocks apart, and fails without the allowance.

## Fresh names

A finished run answered a call that differed in any text or time, if its first steps and its end repeated. So a loop that skipped its first round gave the
second the first's result, when the two differed in a schedule's name or a date that is first used in the second epoch. Whether a value matters in a late step
can be known only by taking that step. But where the value came from can be known.

| Option | Verdict |
|---|---|
| Never answer if a value differs | Right, but a log folder costs the night if the machine is lost while the model is scored |
| Repeat the last steps too | Not built. It needs one more checkpoint, and misses a value that matters in the middle |
| Excuse texts that look random | A guess. A customer's id and a commit's hash look the same |
| Excuse folders that did not exist | `out/cosine` is as new as `out/20270106-2215` |
| Seed `uuid4` and `tempfile` for the job | Repeats primary keys, and collides with the first attempt's folders |
| **Excuse only what this attempt is known to have drawn** | Chosen, and the only one built |

The starter records what `uuid4` and `tempfile` draw. A time of day counts if it lies between the attempt's start and the call. If nothing else differs, the old
result is what this call gives with the first attempt's draws, whether or not they matter. The repeated steps are kept as a second line. A `datetime`, a number, a date and
a time with colons are values to compute with, and never count. Nor does a name by which `fn` reads a file, since each round may stage its input in a new folder.
An id from a tracker's server is not known to be fresh, so it costs a finished run unless it is in `dl.once`.

An unfinished run keeps the looser rule. No program skips it, so its call is the same one, and a value that differs there differs by chance. The strict rule would send a run
with a server's id back to step 0 at any hour of the night.

Reading the rule showed one more hole. `resume=True` took a finished run of its name with no check at all, so a call for more epochs got the shorter run's result.

## Retries, and files that a run wrote

An independent check edited a failed job in 18 ways, and retried it with its key. Between two attempts of one submission nothing is edited, so the rules had let a value
of an unfinished run differ by chance, and had taken a file that changed since for the run's own output. In a retry both are the user's edits. A constant, a settings file
and a variable from `--env` each gave the old program's model, or a mix of the two.

The controller now tells a retry when its job last ended. A file that changed after that is an edit. The members of a cancelled job get two more seconds, since they may still be appending to a log.
Variables at first got only the trial, so that a rotated key would not cost half a night. A factor that is read at the top of each epoch then gave a mix, since the steps after the checkpoint use the saved rate.
So a variable that `fn` names counts as a value, and only the others get the trial.

A program that empties its output folder at its top got a finished run's result, and no model file. Repeating the code below the loop for every finished run would start a gang for each trial of a sweep, and
upload each model twice. Taking all that changed in a named folder for output fails for `/tmp`. So members report the files that they write, and only those at a named place count, which leaves out libraries' caches.
A file that native code writes, as `torch.save` does, counts if `fn` names it, and then need only exist.

## One home

| Option | Verdict |
|---|---|
| One package `reruns` above `training` | `Dataset.collect` and `write_parquet` call it, so `data` would import upwards or need a registry of hooks |
| One package below `data` | It needs plans, sources and the coordinator |
| **A package of that name in each of three layers, over one log** | Kept |

What was outside them went in, and what was not theirs went out. The hook that watches a member's files runs in the member, so `training/member` no longer imports `training/reruns`, and a contract lets only
`training/api.py` do so. All that concerns earlier releases' runs is in `upgrades.py`. The last circle of modules, between refs and values, went when writing a value got a module of its own.

| Word | Its one meaning |
|---|---|
| Rerun | A submitted program's later attempt. Its record is the `JobLog`, which had shared the name `CallLog` with the log of collectives |
| Repeat | A step that runs again, and the comparison of its bits: `training/repeats.py` judges, and `driver/repeat_check.py` keeps the records |
| Trial | Repeats that are run only for their verdict: of a rerun's first steps and end, or of a new copy |
| Replay | Collectives that a new copy answers from its twin's log |

## Stated identity

Each rule above that inferred a call's identity had holes, which [`bugs/`](bugs) records. Where it conflicts with this section, this one is today's design.

| What | Was inferred from | Is now stated by |
|---|---|---|
| A block's form | The live nodes of each attempt | Its name |
| A query whose blocks may be adopted | A counter | A run's call, or a plan with no function, within one try |
| The job's program | An inherited variable | The process that the node started |
| The newest run | Its id | The time at which it was saved, and within a job, which run was returned last |
| The code that a run used | Statements chosen from modules | The whole modules that workers imported, and all included files |
| The files that it read | Its strings, and changes in time | What workers opened. The strings remain, for native readers |
| The variables that it read | Its strings, and three repeated steps | What workers asked `os.environ` for |
| The models that it loaded | Names that any worker had asked for | The run and step that each name gave its workers |

Two inferences were added, since nothing states these facts: the round, from the variables of enclosing `for` loops, and
the values that each process gets anew, such as its id. A mistake in the first trains a finished run again. The second only admits a value to the trial.
