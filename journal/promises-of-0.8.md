# 0.8.0, checked against its promises

An independent check (a model), which wrote none of the system, listed what the manual promises, and added a load, a recorder and a judge for
steps, stored runs, changes of shape, Delta writes and kept rows. [Its README](../tests/independent/README.md#promises-that-the-third-load-checks) has each promise, how it is judged, and what is not checked.

```sh
python -m tests.independent local /tmp/writers --writers --seed 8101 --seconds 270
```

**It found no loss and no wrong answer.** [A second check](#the-second-check-widths-layouts-s3-and-expiry) added what this one did not see.

## The design

The earlier loads had one writer for each folder, and compared a total at the end. That cannot tell a lost write from a refused one, and says nothing of what a reader saw meanwhile.
Here each table, and one name of kept rows, holds a list of tags in every row, and each write adds a fresh tag to what it has read. The final rows are then the history of all writes,
so the judge needs no search for an order. Two series of nights and a program that is not submitted race for all four. The user resubmits as each message says, and the judge must agree with each reason.

Random faults seldom fall in a write, which lasts under a second. So the process that makes a stored call says so, and the rig strikes its machine or the leader within 0.8 s, or as soon as a Delta commit appears.
Waiting for one chosen table's write took up to 15 s for each fault, so the rig takes whichever comes next. A keep's files have sealed names, so faults are not aimed at its commit, only near it.

## The runs

Five machines are network namespaces on one busy host, and three have a controller. Faults kill, pause, cut off or slow a machine, a process or a link, kill all at once, cancel jobs, and bring disks back empty, old or corrupt.

| Seed | Source | Host's load | Faults | Nights | Confirmed writes and keeps | Reads | Refused or failed calls | Runs beside the clean one | Moves |
|---|---|---|---|---|---|---|---|---|---|
| 8101 | 22bb9175, with kept rows merged in | 30 | 27 | 10 | 77 | 464 | 11 | 4 | 6 |
| 8102, aimed faults only | 61ba2727 | 20 to 75 | 28 | 10 | 83 | 528 | 7 | 5 | 5 |
| 8104 | e42e5762 | 145 | 10 | 3 | 26 | 176 | 3 | 2 | 13 |
| 8105 | 0bd3ad28 | 125 | 10 | 3 | 23 | 140 | 3 | 2 | 8 |
| **All** | | | **75** | **26** | **209** | **1,308** | **24** | **13** | **32** |

Every promise held in each. Nine jobs were cancelled and retried, five were lost before their steps began, and one step that cannot repeat was cut off.
A first run of four faults also held. Seed 8101 was run twice, since the rig itself stopped after 16 faults the first time.

**The changes of shape that were seen are moves and replicas.** Runs with a range of slots and with `min_workers` had the clean bits, but the record does not show that
their width changed or that ranks shared a slot, and no run tried another layout by a restart. The older loads ran only briefly: nine faults of `nights`, whose ranks may share slots, four of the everyday load with the boosters, and CI's own.

## The judge can fail

CI runs one night without faults, in about a minute of CPU on an overloaded host, and the judge must reject each of 27 doctored copies of its record. Defects were also planted in the running system, the first two together and under 15 aimed kills:

| Defect | What the judge said |
|---|---|
| A Delta write does not know the commit of its own earlier attempt | Reads raised `DataLostError`, and a version lacked a file |
| A step that is not repeatable runs again | `finished_steps_are_final`, for two nights |
| `exists="replace"` does not notice a rival (three racing programs, and no fault) | `each_write_once`: two confirmed writes were lost |

Wrong bits after a change of shape, and a run that is begun twice, were shown only on doctored records.

## Fault tests that had become weaker

Porting the tests to steps had loosened eight. Each is as strict as in 0.7.0 again, as far as the new rules allow, and passes. Of the audit's client, only one ledger was run, under six kills.

| Test | It had | It has |
|---|---|---|
| The first two loads | Exit code 75 excused by its message, without end | Two more tries within the one limit, if a fault reached the program's machine and no step had begun |
| `nights` | A new timeout after `--redo`, and a pinned Delta version | What is left of the timeout, and the snapshot that the program opened |
| Boosting | Only `row_by_row=True` | The default too |
| The audit's ledgers | 30 s of sleep, and no `dl.once` | At least 120 s, and `dl.once` in every step |
| `test_orphans` | A program that retried, unchecked | No run again unasked, and the old member ended before its successor began |
| Resets | Only the default limit | A given limit too |

A later check found four more that had been loosened during the work on 0.8.0. Only the first two are tests of 0.7.0.

| Test | It had | It has |
|---|---|---|
| `test_week` | Three waits of 60 s for a night to train | One. The week is two tests, with the same faults, since it took 565 s of its 600 under load. The second begins with a night that is drained, ousted and stopped, so that it still restores the backup of a troubled run |
| `check.lost_tops` | Exit code 75 excused by any death, any fault or load, up to 20 s before the job | Only by a fault other than load, on its machine, while the program's process lived. 0.7.0 excused nothing, but it started a lost program again, which is now forbidden |
| `test_stashes` | Any reserve might outlast its query | Without reserves no stash does. A reserve lasts only beside its output, and the stores are empty once that has gone. Its limit is 300 s again, and not 600 |
| A move in halves | 4,010 steps | All 40,000, as the case with a restart has |

## What else it found

- The everyday load expected partition keys inside the files, which no longer hold them. CI's short run never reached that query. It now reads them from the folders' names.
- The rig stopped at a damaged copy that a node had rightly kept. It now counts that as no copy.
- With the host's load at 160 on 32 cores, a job of each older load passed its 240 s while still making progress, one of them without any fault. Each step and each stored call costs a new process, of 1 to 2 s here. The limit is unchanged.

## The second check: widths, layouts, S3 and expiry

The runs above had no change of width, no restart into another layout, no table on S3 and no expiry of kept rows. The load now has all four, and the verdict is `INCOMPLETE` for a run that lacks one.

- **Width.** Each member prints its machine and counts its forks every ten steps. The first try counted all children, and so took the member's supervisor for a helper.
- **Layout.** A gang tries one only if that costs under 2% of the run, and after seconds of calm. Neither holds here, so a further series of runs has its forecast replaced by chance. The check by a replica, the save and the restart are the real ones, and some faults are aimed at them. A restart counts only if the ranks then took steps on other nodes. At first, tries of other widths crowded out every layout.
- **S3.** Two more registers are in a store in memory, where commits land late, land without an answer, or get status 503. After a lost answer, `deltalake` 1.8.0 repeats the request, gets 412, and recognises its own commit.
- **Expiry.** A job of five steps keeps rows for 20 s, renews them, waits for the name to go, gives it other rows, and reads all versions.

CI's one night gains two steps, and that job runs beside it. The judge must now reject 35 doctored records. CI makes no restart into a layout here.

### The runs

**They found no loss and no wrong answer, but none of the three passed.** The whole test suite ran on the same 32 cores, and jobs passed their limit of 240 s.

| Seed | Source | Host's load | Faults | Changes of width | Restarts into a layout | Writes on S3 | Expiries | Jobs over 240 s |
|---|---|---|---|---|---|---|---|---|
| 8201 | ded6a9fa | 100 to 300 | 14 | 43 | 15 | 5 | 2 | 5 |
| 8202 | 988e25d2 | 110 to 145 | 15 | 15 | 13 | 6 | 2 | 1 |
| 8203 | 988e25d2 | 110 to 145 | 14 | 9 | 13 | 6 | 2 | 1 |

Seeds 8202 and 8203 ran side by side, and took 8.5 minutes. Every check held but `only_time_is_lost`. In each, the first run of three epochs took about ten steps a second between faults, and ended with the clean bits after 319 and 263 s.
The limit is unchanged, and no seed was run again. The new jobs also compete for slots and cores, and these runs cannot tell their share of the delay from the host's. Each seed finished only two nights.

Two things changed after seed 8201, in which the restless runs still had three epochs:

- They have one, with a clean run of their own. One of them had restarted 24 times, and had not ended when the faults did.
- The judge had called a gang partial that ran all four ranks on three slots, with `min_workers=2`. The manual allows that. Such a gang now counts as whole only while it runs with all its members on at least that many slots, and a doctored record shows that fewer is a breach.

### Planted defects

These were planted in a copy of the source, and run without faults.

| Defect | What the judge said |
|---|---|
| After a restart into another layout, one late step's pieces get other seeds | `shapes_change_no_bit` |
| A member forks one helper too many | `widths_stay_in_range` |
| A write to S3 takes its own commit for a rival's, and deletes its files | `each_write_once` and `writes_are_whole` |
| `exists="reuse"` does not renew the name | `names_last_their_days`: it went 22 s early |
| Expired rows go although a job has opened them | `readers_outlast_a_name` |

A first defect for S3 was to act when the library raised after a lost answer. It never raised, so that showed nothing. A name that never ends was shown only on a doctored record.

Seed 8204 then ran on 2cab3fbd, on a calmer host, and every promise held: 39 faults and 9 nights, with 91 changes of width, 14 restarts into another layout, 28 Delta writes on S3 and 6 expiries.
