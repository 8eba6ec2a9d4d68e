# A check with ordinary programs

Recent commits changed joins, shuffles and the loader for speed, and replicas compare much of a program's state. Tests that are written with the
source in view share its assumptions. So these programs were written from the manual alone, and the source was read only to explain a failure.
They looked for silent wrong results and false refusals at 246e466, on one busy host of 32 cores. They are not in the repository.

## What was checked

| Programs | Compared with | Result |
|---|---|---|
| 694 random joins, `group_by`, sorts, `unique`, windows and `repartition(by=)`. Up to 7 million rows, on 2 to 72 slots, with 23 kinds of key, nulls, hot keys and nested columns | Polars | 693 equal. One ran out of memory: finding 1 |
| 14 chains of joins on 3 million rows, with mixed key types. Seven ran again with a node killed | Polars, and the first run's order | All equal |
| The loader, with 7 to 65 ranks, uneven blocks, text and sorted labels | Each row once in each epoch, and a second run's order | 7 of 7 |
| `random_split(by=)` on 20 kinds of key | The fractions asked for | Two wrong: finding 1 |
| Nine loops in NumPy, scikit-learn, PyTorch, DDP and Lightning, with `all_reduce` or `map_reduce`. Seven met a killed node, a drain, a slow node and `replicas=2`, and two met some of those | The run without faults | The same bits in all. Findings 3 and 4 |
| 16 small loops with bars, logs, timers and gathered objects, under `replicas=2` | The same | The same bits in all. Findings 2 and 3 |
| A submitted program of three days with `dl.once` and a key: lost, failed, cancelled, stopped with its cluster, pre-empted, and restored from a backup | A clean job, with each side effect once | 7 of 7 |
| Eight custom metrics in each of XGBoost and LightGBM, and a killed node in each | The metric of the returned model in one process, and a clean run | 18 of 18 |
| 400 CSV inputs in 12 styles, some compressed or in several files | The frame that was saved | 396 equal. Finding 5 |

## Findings at that commit

1. **A 128-bit integer key was hashed by its low 64 bits,** as in 0.3.0. With keys that differ only above those, such as IPv6 networks,
   `random_split([0.8, 0.2], by=)` put all of 10,000 keys into one part, and said nothing. A join of 2 million such rows with a hot key
   took 44 GB in one executor, because its count of pairs joins the two sides on their hashes.
2. **Replicas stopped a correct run that gathered a list at each epoch's end.** A list of arrays or of dicts was enough, and the error blamed a clock or a machine.
   Equal values can have different pickles: after a restore, old items no longer share their keys and dtypes with new ones. That is the likely cause.
3. **A rank with a `tqdm` bar got no replica,** in each of four ways to use one. One drain restarted the gang, because the copies differed in a variable that the bar sets by the clock.
4. **A loop that carried an `SGDClassifier` got no replica.** A restored estimator with equal attributes also has another pickle.
5. **`1,17E-07` between semicolons was read as text,** unless some number without an exponent showed the decimal comma.

## What became of them

| Finding | Fix | Test |
|---|---|---|
| 1 | [The high half is hashed too](random-split.md#keys-of-128-bits), and pairs are counted from each hash's total. Runs of earlier releases keep their hash | `tests/data/engine/test_keys.py` |
| 2 and 4 | The guess was right. [Equal values are now sent and compared as equal bytes](exact-state.md#equal-values-other-pickles) | `tests/training/collectives/test_pickling.py`, `tests/training/test_replicas_habits.py` |
| 3 | A bar holds nothing that a copy needs, so it no longer rules one out | `tests/training/test_replicas_habits.py` |
| 5 | A fraction with an exponent is evidence of a file's notation | `tests/data/test_text_files.py` |

The last fix has a cost, which only resuming real runs of 0.3.0 showed. Such a column now has another type, so a run that read it as text is refused,
even if it never used the column. `schema_overrides=` does not help. That is not mended: the changelog says to finish such a run first.

## A second run

At 7aba9a2, 644 of 651 checks passed, and none had a wrong result. Five ended before their fault could strike. Two had the right bits but got no replica. Neither is mended.

- **A loop that logs once a second.** Copies differed in the time of its last line. Probably the two tries agreed, since neither logged, which is how lost state looks.
- **Lightning, again.** Load had been the suspect, but it also failed on a much calmer host. A copy that catches up is compared with its twin by the time of a call,
  in the same second but in another part of the run. A NumPy loop with 40 steps of 30 ms in an epoch got both replicas. With 40 quick calls after each epoch, it lost four copies of four,
  at 31 ms against 11 to 13, much as Lightning does.

## What the check got wrong, and what it does not show

- The submitted program first printed the time since its start from inside `fn`. Its finished runs were then trained again, as the manual says, with a message that named the variable.
  The table's result is with that time in `dl.once`.
- Lightning's new replicas were dropped for being slower than their twins in four runs of four, often with turns twice as long. One of those runs got its replicas later, and one took over with the right bits.
  The host had up to three times as much work as cores, but no other loop met this. The second run found the likely cause.
- Steps were paced by sleeping, and all nodes were on one host. S3, three controllers and broken links were not tried.
- The tables' keys had no pattern in their high bits, except by the accident that gave finding 1. Comparing answers alone would have missed it: small joins on those keys were right.
