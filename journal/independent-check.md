# A check written from the documents alone

## Problem

The fault tests were written beside the code, so they share its assumptions. The issue asks for a second check that
knows only what a user is told. [`tests/independent`](../tests/independent/README.md) lists each promise and its check.
It was written before any source was read. Source was opened to diagnose the failures below, and to size the loads for 0.2.0.

## Choices

- **History in the tracked state.** Each step appends its generation, rows and digest to a tracked list. A checkpoint
  then says which generation made each of its steps, so "no aborted work" is a prefix test against the result. It also
  survives a destroyed machine, whose own record does not.
- **A secret for each rank and step,** summed in that rank's place. Equal inputs would hide a frame from another generation.
- **No comparison of clocks between machines.** Generations order restarts against acknowledgements, and one process
  asks every question whose order matters.
- **Files, not a recording server.** A server would lose or delay the entries of exactly the machines that are cut off.
- **Faults stay within the documented limits,** so every error other than a lost `put` or a dead actor is a breach.

## Rounds

"Host" is five network namespaces on one busy host. "Machines" is six 2-core virtual machines: five with a node, three
of those with a controller, and one for the programs. Their power loss drops unsynced writes.

| Commit | Where | Faults | Runs, restarts | Result |
|---|---|---|---|---|
| f86eb38 | Host, seeds 1 to 3 | 78, of 15 kinds | 97, 82 | All held |
| 854df07 | Host, seed 4 | 28, now with overlapping ones and files | 24, 25 | All held |
| 888f2cc | Machines | 6 power losses (4 of all five; 3 followed by an empty or old disk), 4 partitions, 3 pauses, packet loss with slow disks | 42, 24 | All held |
| 888f2cc | Machines | A controller's machine destroyed, then power lost on a node and on both other controllers, then a replacement | 46, 25 | All held |
| 380593b | Host, seed 5 | 55 | 56, 68 | **A program that used tasks hung** |
| 1980d3c | Host, seeds 5 and 6 | 76, of 19 kinds | 71, 82 | All held |
| 1980d3c | Machines | 4 power losses (3 of all five; 2 followed by an empty or old disk), 4 partitions, 2 pauses | 40, 22 | All held |
| 1980d3c | Machines | A node's machine destroyed, then power lost on the other four | 10, 5 | All held |
| e83bf9c | Host, with the loads for 0.2.0 | 3 | 5, 2 | **A run trained on wrong rows, and a resume failed** |
| 4a5d678 | Host, seed 0 | 82, of 19 kinds | 70, 85 | All held |
| 356ceb8 | Host, seed 1 | 30, of 19 kinds | 32, 37 | All held |

Each round also kills a program of its own every 15 to 40 s, and resumes it.

## The hang

The program logged `KeyError` in the task dispatcher, for a lease of the previous term, and then waited for ever.

The first guess was that a new leader lists a pool's leases before every node has reported. That was wrong: it waits.
The cause was the *old* leader. Cut off, it found every node silent. The news of their deaths waited for a write that
could never succeed, as it should, but the shortened lists of leases went out at once. A program that could still hear
it, or heard it late when the link healed, ended its workers. The next leader listed the same leases, the pool took them
for new grants, and two coroutines ran one lease. The same path killed healthy actors, against "running workers carry on".

Two changes, in 1980d3c, each with a test that fails without it:

- A leader lists no pool while a node's death is unwritten. Making every list wait for every write would have put etcd
  in the path of each grant.
- A pool stops a lease that comes back after it had gone. That can still happen when a leader revokes a lease and its
  order never reaches the node.

With the leader cut off 16 times, an actor was restarted 9 times before the fix and 3 times after it, in one run each.
The actor may live on the leader's machine, so some restarts are right. The checker cannot tell which: it accepts any
`ActorDiedError`, and caught this only by the hang.

## The loads for 0.2.0

Nodes now merge map outputs, and the dataset's record has a second version. The check met neither: no shuffle had the
2,000 reads to save that a merge needs, and no block was large enough for the versions to differ. So:

- The training rows pass through a sparse shuffle of 60 maps and 256 reducers. A third client repeats a sparse shuffle,
  a 200 MB one that spills, a sort of uneven rows and a hot key's `top_k`.
- Nothing public tells of a merge, so one probe in the driver notes each location table that names a merged object.
  A round without merges is a breach.
- One training block grows past 32 MiB. Every other killed program begins on version 1 and resumes with no setting.
  The first try gave both versions the same bits, as a cut alone moves no row. The function now reverses each frame,
  and the check fails unless the two clean runs differ.

The round on 4a5d678 merged 190 shuffles: 94 for training, 48 sparse and 48 spilling. For 50 of them a table with merged
objects was stored more than once, as happens after a loss. Of its 70 runs, 13 began on version 1.

## The wrong rows

In the first short round with those loads, one run saw ids 1499 to 1514 twice in each epoch and 1749 to 1764 never.
It had no restart and gave no error. Another run's resume ended with `DataLostError`, which blamed its expressions.

Merging was the first suspect, and was innocent. `repartition(n)` cuts stored parts into even partitions, and an executor
keeps the last part that it decoded. If its next partition began in an earlier part and ended in the kept one, it decoded
the earlier part over the kept one and sliced it twice. The row count stayed right. A digest shows that only when the
block is made a second time.

It takes two parts and an executor that goes back a partition, and no fault. The old load repartitioned a single part.
Release 0.1.0 has the defect: on three nodes of a busy host, `dl.range(1_000_000, blocks=20).repartition(64).collect()` was
wrong 3 times in 15, and never in 15 after the fix in 2223d2d. The kept part now serves only a partition's first slice.
`tests/data/engine/test_blocks.py` tries all 120 orders of five partitions, and fails without the fix.

The nightly job repartitions by key, which takes another path, so no number of random-fault seeds would have found this.

## Other findings

- `resume=True` starts a new run, with a new id and `generation` 0. The documents implied otherwise, and the checker's
  first version reported 138 false breaches for it. `docs/training.md` now says so.
- An attempt of a submitted program that wakes after being replaced prints a `ClusterUnavailableError` traceback into
  the job's stream. The job goes on and ends well. This is unchanged.
- By mistake, the replacement machine ran a later commit, with another heartbeat message and the same version number.
  It joined and was dropped twice a second, with a log line that blamed a malformed message. Every promise held meanwhile.

## The first check of 0.3.0

The promises were listed again from the README, the changelog and `docs/`. Five runs under faults, on 94f8828 and 27e2af3, were
joined by small programs that each try one promise. The first load held twice, and so did the everyday load as it then stood.
Every finding came from a newly written program, and only then from a load that had been widened to include it.

| Finding | Now |
|---|---|
| A write in place was lost, with exit code 0, if its loop kept the round in a dict, an attribute or a list that it popped. Nine doublings under faults gave 256 times the table, where 0.2.0 was right | Right. `while pending():` and `range(3 - done())` raise `ResumeError`, and the changelog has the upgrade step |
| `load_checkpoint` and `init_from` passed over the run of a skipped round, and gave last night's model | Right |
| After a resize, an attribute, dict, tuple, array or all-reduced count from above the batch loop kept the old size's value | Right |
| `lr *= 0.5; rate = lr * gang.size` was refused as depending on the model | Goes on |
| A resume was stopped if `fn` imported an edited module inside itself | Goes on, with a warning |
| Writes in place were refused in a loop over an inbox or `range(start, 3)`, or after a printed count | Go on |

The everyday load gained the doublings, a named run for each region, and trainers that depend on sets and write files.

## The second check of 0.3.0

Everything ran again on 38f9d81, after those fixes. [Earlier figures](earlier-figures.md#the-long-checks-030) has the results of the six machines. Both
loads held every check, on one host and on six machines. The first check's 24 programs that start again each ran clean and with
up to four points of death, 92 deaths in all. Of them, 22 always gave the clean answer, and the other two were refused as documented.

**A wrong refusal.** In seed 13 of `--resizes`, a node is lost for good. The gang went on with 6 of its 7 workers, refused that size,
and waited for a seventh until the test gave up. The refusal said that a module's constant was computed from the size and from
`randbelow`. The function only reads that constant. No fault is needed: this set-up code, resumed with another size, is refused too.

```python fragment
token = 1 + secrets.randbelow(LIMIT - 1)
sent = np.zeros(2 * gang.size)
sent[gang.rank] = token
```

The comparison took the word `<globals>` in a value's path for its variable, so every module-level value seemed to be built by every
item assignment. It now takes the name after that word. The other 15 seeds passed. A gang that refuses a smaller size waits for its full one, so a seed whose nodes all return can pass
without ever training at another size. The summary counted the refused generation as a change of size.

**Moves on real machines.** In earlier rounds no gang there had tried a move. The likely cause is the load. Its long runs have two
members, which are placed on one node, so a network delay does not slow their all-reduce, and no round had slowed a processor.
In this round such runs also lasted only about 10 s. So a trainer of four members and 3,004 steps was added for the round, and
14 busy loops were started three times on the machine of its last rank.

| Busy loops began | What happened |
|---|---|
| With 5 s left | A step went from 8.0 to 13.0 ms. The gang moved within 4 s, to 6.4 ms a step, and ended with the clean run's bits |
| With 15 s left, on a machine with one member | Its pace fell by under 5%, and it stayed |
| With 1 s left | It ended first |

Both network delays fell on machines that held no member of it, so a move away from a distant machine was not tried.

**Changed tests.** The tests of moves skipped wherever the kernel rejected the guard's own seccomp filter. With the filter's last
instruction removed, a test of the guard skipped instead of failing. The probe now installs a filter of its own that allows every
call, and the same defect fails that test. Each other change to a fault test in these two checks had a second reading, and is as strict as before.

## The third check of 0.3.0

Three fixes followed, to a join's pairs, a hot key's modes and that refusal, so the checks on one host ran once more on 62c8cc4, apart from the generated loops.
All 232 random-fault runs, 100,000 simulated seeds and both loads passed at the first try; [Earlier figures](earlier-figures.md#the-long-checks-030) has the results.
The summary of `--resizes` now counts only sizes at which steps were taken: 7 of its 16 seeds trained at more than one, and seed 13 was among them.

## The check of restarts by rule

The promises were listed from `training.md`, `resizing.md`, `reruns.md` and `trainers.md`. The generator of loops grew to 195 habits, kept in
`tests/training/loops/habits`: the standard library, NumPy, pandas, Polars, scikit-learn, PyTorch with and without DDP, and `map_reduce`. A habit's
objects are made in set-up, in the first epoch or in each. A program is sent by value or imported, and may start from another run. It runs clean, and
then loses members or its driver, or is given another epoch. Results are compared exactly, and `load_checkpoint` with the variables' last values.
It makes no resize and uses no Lightning. CI runs every ninth seed of one round.

| After the last fix | Programs | Same | Refused another epoch, naming an obstacle | Any other |
|---|---|---|---|---|
| Python 3.11 | 588 | 567 | 21 | 0 |
| Python 3.15, without PyTorch | 448 | 427 | 21 | 0 |
| The same on 53925ed, with seeds from 20,000 | 740 | 709 | 31 | 0 |

The first 165 programs, with one habit each, gave five silent differences. Objects made in the loop and the check of `load_checkpoint` gave three more.

| Finding | Now |
|---|---|
| A `StringIO` behind a writer, an array on a `bytearray`, a weak proxy, a record of an array, a lambda's defaults | [Exact](exact-state.md#what-the-independent-check-added), or an obstacle |
| An object that a `with` block holds; entries under `id(p)` | Obstacles |
| With no fault, checkpoints kept the first weights if a tracked global or nested attribute was rebound | The name follows. If two variables held the array and neither has the tracked name, the run is [refused](exact-state.md#a-tracked-object-with-two-holders) once they part |
| A lock or queue that the loop made raised after a restart; a tracked masked array and a `cached_property` were refused | They work. A file or thread pool that only the first epoch makes is still missing after a restart, which raises |
| Submitted programs: a day got the last day's result, and one was trained on its own | [Trained again, or refused](reruns.md#two-rules-from-the-independent-check) |

One of these fixes left a tuple's iterator for the next snapshot to find, which saved 15 sound programs less often. Only the comparison below showed it.

### What it costs, against 0.3.0

Of 480 programs that ran on both, 0.3.0 got 258 right. It gave 127 a wrong result or checkpoint in silence, and stopped or refused 95. Now 463 are
right, and 17 are refused a further epoch, of which 0.3.0 got 3 right. None is refused without a fault. The habits are chosen to be awkward, so these
shares are not those of users' programs. In all, 134 are saved less often than before, and none more often.

| Obstacle | Programs | 0.3.0 was right | Judgement |
|---|---|---|---|
| An object that a `with` block holds | 20 | 4 | Real, and ordinary. It is saved at the ends of epochs |
| An `lru_cache` with a `maxsize` | 15 | 10 | **False** for a pure function, which cannot be seen. Its entries have [since been saved](exact-state.md#a-cache-with-a-limit) |
| Entries under `id(p)` | 12 | 6 | Real |
| A database in memory, `SimpleQueue`, `ContextVar` or `WeakKeyDictionary` | 49 | 4 | Real |
| An iterator of a `DataLoader`, an array or a file | 17 | 5 | Real, but for a `flatiter` that is only indexed |
| Made by the loop: a writer or array on a buffer, an `Event`, a `threading.local`, a parametrized module, a tensor's hook | 21 | 4 | Real, and rare |

### Old runs and submitted programs

The real 0.2.0 and 0.3.0 each began generated programs twice, and resumed one copy themselves. Wherever that gave the clean bits, 21 times and 32, so did
this release. The others hold state that those releases did not save. In three of them 0.3.0 stopped its own resume, and this release went on with a wrong
result, because it passed over the old samples. It now [compares them](repeated-steps.md#what-is-stored), and refuses all three.

Twenty-three submitted programs lost their machine 75 times in all: with tracker ids, temporary folders, days in a loop, late files, writes in place and `dl.once`.
A run with a fresh id went on from its checkpoint even when no later step had been stored. A write in place with no key was refused unless a run
was under way, as documented. Rows staged in a new temporary folder start their run from step 0, and it says so.
