# The baseline, and what changed since

Commit 7914183, tag `baseline`, was the first to do the nightly job from start to finish. It ran in turn with `ae0e67d`, on the
same fresh logs in each of three rounds, on [a busy 32-core machine](earlier-figures.md#one-host-010).

```sh
python benchmarks/nightly.py --size host    # Now python -m benchmarks.jobs.nightly
```

| | `baseline` | `ae0e67d` |
|---|---|---|
| Whole job, s | 66.8, 55.9, 56.6 | 55.1, 49.3, 45.4 |
| Over the MPI script, by medians | 1.21 | 1.05 |
| To the first step, s | 6.0, 4.5, 4.9 | 4.0, 3.7, 3.9 |
| Median step, ms | 1.33, 1.23, 1.21 | 1.12, 1.14, 1.07 |
| p99 step, ms | 5.2, 4.7, 5.2 | 1.8, 1.9, 1.7 |
| Waiting for rows after the first epoch | 4.7, 4.3, 4.6% | 0.6, 0.7, 0.6% |
| `drumline up`, s | 0.61, 0.50, 0.67 | 0.48, 0.48, 0.51 |

The job takes 13% less time, and both commits end with the same weights in each round. The baseline always ran first,
just after the logs were generated, and each commit used its own copy of the benchmark.

The changes in between are in [the loader](loader.md), [the all-reduce](all-reduce.md) and
[preprocessing](preprocessing-speed.md). These runs do not divide the gain among them.
