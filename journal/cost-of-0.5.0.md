# What the fixes of 0.5.0 cost

**Question.** 0.5.0 adds many checks, and no speed work. Does the nightly job take longer than on 0.4.0, clean or with a machine killed?

**Answer.** These runs show no cost in the whole time. The median was 3% longer clean, and 5% shorter with a machine killed.
0.4.0's own runs differ by over a fifth, so a cost of several percent could hide in them. Nothing was tuned.

## Method

Release 0.4.0 (a4cad5c) and commit d144520, shortly before the release of 0.5.0, ran in turn, three times each. Fixes after that commit were not timed.
The host was a virtual machine with 32 AMD EPYC cores and 128 GB that ran nothing else, with Python 3.11.7. Both commits have the same benchmark scripts and library versions, and read the same logs.
0.4.0 went first in every round. There was no warm-up round, and no run was left out.

The `host` size has 8 GB of logs, 8 nodes of 4 slots, 16 workers and 20 epochs. One command runs the job clean, and then on a new cluster where a node with trainers is killed halfway.
The logs were generated before the first round. In the commands below, the first run generates them before its clock starts.

```sh
for commit in a4cad5c d144520; do
    git worktree add ../$commit $commit
    (cd ../$commit && python3 -m venv .venv && .venv/bin/pip install -c requirements-dev.txt -e . psutil &&
        .venv/bin/python -m compileall -q src benchmarks examples)
done
for round in 1 2 3; do
    for commit in a4cad5c d144520; do
        (cd ../$commit && .venv/bin/python -m benchmarks.jobs.nightly --seed 41 --size host --fault kill --data ../data)
    done
done
```

## All runs

Each cell has the three rounds in order. All twelve runs passed the check of each epoch's rows, and ended with the same weights.

| Clean | 0.4.0 (a4cad5c) | d144520 | Ratio of medians |
|---|---|---|---|
| **The whole job, s** | 66.27, 54.19, 58.31 | 59.78, 56.77, 59.81 | 1.03 |
| The first step, s | 3.70, 3.26, 3.32 | 3.67, 3.56, 3.66 | 1.10 |
| The median step, ms | 1.43, 1.16, 1.24 | 1.23, 1.20, 1.24 | 0.99 |
| A step's p99, ms | 2.14, 1.81, 1.87 | 2.05, 1.85, 1.97 | 1.06 |
| Time between steps, % | 6.0, 5.6, 5.5 | 6.3, 6.2, 6.0 | 1.11 |

| One machine in 8 killed | 0.4.0 (a4cad5c) | d144520 | Ratio of medians |
|---|---|---|---|
| **The whole job, s** | 70.79, 56.99, 64.01 | 60.54, 64.64, 59.17 | 0.95 |
| The first step, s | 3.67, 3.29, 3.33 | 3.48, 3.41, 3.42 | 1.03 |
| Time between steps, % | 5.6, 5.2, 5.1 | 5.8, 5.5, 5.9 | 1.12 |
| From the kill to the next step, s | 0.76, 0.70, 0.70 | 0.76, 0.76, 0.71 | 1.07 |
| Until it is past the step of the kill, s | 4.75, 1.13, 3.87 | 1.35, 4.24, 1.30 | 0.35 |
| Steps done twice | 2,468, 232, 2,500 | 328, 2,468, 328 | 0.13 |
| Input read again, GB | 1.12, 1.05, 1.01 | 1.22, 1.12, 1.05 | 1.07 |

## What they show

- **The shorter time with a kill is no gain.** The kill comes just after the tenth epoch ends. A run goes back to that epoch's end if its checkpoint is saved by then, and otherwise to the ninth's, which costs about 3 s more.
  0.4.0 went back to the ninth twice, and d144520 once.
- **The time between steps was a larger share in all six pairs,** by 0.3 to 0.7 points. It is the script's `input_share`, which covers getting the next batch and snapshots. We have not traced why.
- The first step came 0.1 to 0.3 s later in the four pairs of the last two rounds, and sooner in the first round, which was 0.4.0's slowest.
- A little more input was read again in each round.

**Not measured:** the other sizes, several hosts, PyTorch and Lightning, tasks, single operators and TPC-H. A fix that this job does not use may cost more, and the [changelog](../CHANGELOG.md) has the costs that are known.
