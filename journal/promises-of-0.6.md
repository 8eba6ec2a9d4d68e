# 0.6.0, checked against its promises

An independent check (a model) listed what the manual promises, and wrote a load, a recorder and a judge for what 0.6.0 adds.
It shares only the machines and the network with the earlier checks, and CI does not run it.

```sh
python -m tests.independent.nights /tmp/nights 7703 330   # a new folder, a seed, and seconds of faults
```

**It found no loss, wrong answer or hang.** One retry was wrongly refused, and two seeds of the older random suite exceeded the memory bound.

## The load and the faults

Six machines are network namespaces in three zones, with three controllers. Each night is a keyed job with a library of its own. It joins a Delta
table with deleted rows to an Iceberg table, appends to a Parquet folder, trains seven ranks that may share slots, and trains two sharded tables in a run
that it then extends with `resume=True`. Every other night fails half-way and is retried. Beside the nights run tasks of 800 MB on nodes that are limited to
1,500 MB, with and without `memory=`, and a sort that is larger than the stores. The sixth machine joins only once a gang waits for it.

The faults kill, wipe, pause or cut off the program's machine, the leader's, a checkpoint's holder or a whole zone. They also kill all machines, fill a disk,
cancel the job, and kill a machine every 5 s (churn). Another writer commits to the night's Delta table before its first aimed fault.

## Promises and verdicts

| Promise | How it is judged | Verdict |
|---|---|---|
| Exact members, also in `all_to_all` | Each result must hold the seven fresh secrets that were sent in that generation and step | Held |
| No aborted work in a checkpoint | All ranks end with one history of secrets, and the model is computed again from it | Held |
| Each row once, from one snapshot, with the job's library | Ids and values against arithmetic, and a table that counts its rows' updates | Held |
| The saved step never falls, and no restart begins below it | Status samples against what the members saw | Held |
| Copies are in two zones | Status, before each aimed fault and at the end | Held |
| No partial gang for over 10 s | Status samples | Held |
| Stores keep their capacity, and `memory=` reserves room | Status samples, and no two declared tasks on a node at once | Held |
| A node keeps to its store plus 150 MB a slot | The older random suite | **Exceeded twice** |
| The same bits after faults, on shared slots, and for an extended run | Batches, tables, generators and an untracked local, against one clean, uninterrupted run | Held |
| A write, a finished run, `dl.once` and a finished key happen once | The folder's rows, and what each attempt noted | Held |
| Tasks and spilling queries are right, and a gang waits for growth | Arithmetic and Polars | Held |
| Faults cost only time, and a retry goes on | Exit codes, with 420 s for a job | **One refusal** |

After each run the judge plants 17 defects in copies of the record, at least one for each of its checks. It caught all of them each time.
No defect was planted in the running system.

## The runs

| Seed | Commit | Faults | Nights, with the clean one | Attempts | Ranks' steps | Result |
|---|---|---|---|---|---|---|
| 1 | 4bb1e56c | 6 | 3 | 9 | 882 | The refused retry below |
| 7702 | 4bb1e56c | 10 | 4 | 12 | 966 | All held |
| 7703 | 04791809 | 15 | 3 | 12 | 756 | All held until the check spoiled the run, which left one night unfinished |
| 7704 | cad91fde | 6 | 3 | 4 | 693 | All held. Its faults were only a full disk and churn |

The check updated its source tree under run 7703 by mistake. Drumline then refused the mixed code by name, so only the record before that was judged.

The older suites ran with new seeds. `random_runs` passed 5 of 7 on 4bb1e56c (`--tables`, `--resizes` and `--links`), and 3 of 3 from 04791809 on (plain and `--sick`).
The simulator passed 600 of 600 on cad91fde. The two older loads of `tests/independent` were not run, and nor were `--moves` and `--replicas`.

## What it found

**A retry with another `--env` value was refused.** The manual said that a retry keeps a table's snapshot if a write over its own input follows.
But a reading is known by a digest of the script above it and of all that `submit` sent, so the retry read the newest snapshot, and the finished append
refused the other rows. Nothing was written. Leaving that digest out could give an edited program another call's snapshot, so this is a known issue,
with an expected failure in `tests/data/lake/test_changed_tables.py`. In the later runs, the nights that change a variable state their version, and the others do not.

**Two random seeds exceeded the memory bound** of 331 MB, on four overloaded cores and with stores of 16 MB. `--tables` seed 91000 reached 337 MB,
in 4 of 2,852 samples. `--resizes` seed 91010 reached 367 MB, in 6 of 832, on a node of two slots that ran four ranks. Their rows and bits were right.
The known issues already allow a few dozen MB, and the manual says that ranks which share slots need more memory. Neither seed was run again.
CI's own seed 3, with and without tables, records about 328 MB, but that counts shared pages once for each fork. Its exact peak was 246 to 288 MB in eight runs. Its run with tables was spoiled by the same update.

## What was not covered

- The backup, S3, priorities, PyTorch, edits named in `changed`, and old or corrupt disks under this load. Other suites have them.
- Real power loss, several hosts, large data, and churn for longer than 25 s.
- Deletion vectors, Iceberg's position deletes, and an Iceberg table that changes during a job.
- Whether two zones hold a checkpoint at the moment of its acknowledgement. That is shown only by no step being lost when a holder's zone is wiped.
- Breaches that last less than the second or two between status samples, which are also the cluster's own account.
