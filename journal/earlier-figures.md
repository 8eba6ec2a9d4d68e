# Figures of earlier releases, and what they taught

The manual keeps one current table for each subject. These are the runs that it held for 0.1.0 and 0.2.0, and that say
something which a single table cannot.

- A ratio to a peer belongs to one machine on one day. The same code was 3.9 times as fast as Ray on one virtual machine and 2.5
  times on another, because the cost of gloo's all-reduce differed.
- Whole runs differ by a tenth or more. Even 28 alternating pairs left an interval of 2% each way, so a few runs cannot show a
  change of a few percent.
- The figures from real machines left out the one slow machine. That flattered them, since a gang moves at its slowest member's
  pace. It led to [placement](placement.md) by measurement, and to [moves](moving.md).

## One host, 0.1.0

At commit `ae0e67d`, on a busy host, the nightly job took 49 s, against 47 s for the MPI script, 168 s for Spark and 206 s for Ray.
A step took 1.1 to 1.4 ms, against about 0.85 ms on a quiet host. Spark and Ray spent over 60% of their time in all-reduces over
gloo. On another day Spark took 74 to 92 s, Ray 88 to 135 s and the MPI script 28 to 47 s.

Making the batches took 4.9% of training, and 6.4% in the MPI script. `rough` took 1.22 times two clean runs, and its pause cost 3.7 s,
against a target of 3.5 s. [`one-host-0.1.0.jsonl`](../benchmarks/results/one-host-0.1.0.jsonl) has the runs.

### On a second machine

One round at commit `d4aa814`, on another virtual machine of the same kind, with logs that gave 8% more steps.
[`second-host.jsonl`](../benchmarks/results/second-host.jsonl) has the runs.

| MPI script | Drumline | With a machine killed | Spark | Ray |
|---|---|---|---|---|
| 58.0 s | 56.5 s | 56.7 s, next step after 0.99 s | 124 s | 142 s |

That is **2.2x Spark and 2.5x Ray, short of both targets**, and the MPI script fell short of them too. The peers spent 61 and 70 s
in all-reduces here, against over 100 s above, so the lead depends on what gloo costs on the machine. Of Drumline's step, 41% was in
the all-reduce, which includes waiting for the slowest core, and 4% in making batches.

## Version 0.2.0 beside the first release

Release 0.2.0 changed how rows are read, for the sake of real networks.
To see what that costs on one host, `benchmarks/jobs/nightly.py` ran in turn with the first release (`61143ea`) and the new code,
on virtual machines of the same kind that ran nothing else. In each row, every run ended with the same bits.

Times are medians, with the range in brackets. A ratio is new over old: the geometric mean of the pairs, with its 95% interval.

| Size | Epochs | Commit | Pairs | `61143ea`, s | New, s | Whole run | Mean step | First step |
|---|---|---|---|---|---|---|---|---|
| `host` | 8 | `8ddbfd7` | 5 | 23.9 (22.9-25.7) | 23.2 (22.7-25.9) | 0.99 (0.90-1.08) | 0.98 (0.89-1.07) | 1.04 (0.95-1.15) |
| `host` | 8 | `428cf93` | 5 | 22.3 (21.4-23.4) | 22.9 (21.6-24.8) | 1.02 (0.92-1.13) | 1.02 (0.90-1.16) | 1.01 (0.97-1.05) |
| `tight` | 6 | `8ddbfd7` | 15 | 19.3 (15.5-21.8) | 20.6 (17.1-22.1) | 1.04 (0.99-1.08) | 1.05 (0.99-1.10) | 1.00 (0.96-1.04) |
| `tight` | 3 | `3114938` | 28 | 13.4 (11.5-17.3) | 13.5 (11.9-17.4) | 1.01 (0.99-1.03) | 1.00 (0.98-1.03) | 1.02 (0.99-1.05) |

No difference is larger than the noise, but a loss of a few percent is not ruled out.

## Real machines, 0.2.0

The nightly job ran on 14.5 GB with 64 workers, on 32 virtual machines of 4 cores, without encryption. In the runs of 356ceb8 the program
shared a node's machine. A 33rd machine was left out. While it was in, row delivery fell by 10 to 45%.

| | Whole job | First step | Median step | p99 step |
|---|---|---|---|---|
| Clean (e83bf9c, 356ceb8) | **103, 115 s** | 4.3, 4.1 s | 5.2, 5.8 ms | 11, 13 ms |
| With a machine destroyed halfway (e83bf9c) | **106 s** | 4.3 s | 5.4 ms | 12 ms |
| Clean, from 90365a8 to cae1d78 | 106, 130, 120 s | 4.2 to 4.6 s | 5.3 to 6.5 ms | 12 to 15 ms |
| Version 0.1.0, in turn with those three | 108, 140, 109 s | 4.0 to 4.4 s | 5.1 to 6.7 ms | 19 to 26 ms |
| The `baseline` tag, just after the run of 130 s | 218 s | 5.9 s | 11.3 ms | 27 ms |
| Tuned Ray, just before the run of 120 s | 360 s | 35 s | 18 ms (mean) | |

Preprocessing on 32 machines was 84% as efficient as on 8, which took 2.71 s. Twenty minutes earlier the same 8 took 2.50 s, against which 32 would score 77%. On other machines and code from before 0.1.0,
a node with an empty cache and a disk of 5 MB/s took 8 machines from 3.00 s to 3.11.

Rows reached the workers at these rates, against a target of 75 MB/s.

| | Runs | MB/s to each worker |
|---|---|---|
| 64 workers, from 90365a8 to 356ceb8 | 14 | **Mean 74,** from 68 to 79. Six runs reached 75 |
| Version 0.1.0, in turn with three of those | 3 | 51, 58, 61, against 73, 71, 78 |
| 62 workers on 31 machines, in a slower spell | 8 | 63 to 69 |

## 1,000 nodes, 0.2.0

On 24 shared cores (cae1d78), gangs of 64 and 256 took 90 and 92 s, and 97 and 108 s with 30 nodes killed. On all 32 cores (356ceb8), the
same four runs took 74, 88, 84 and 99 s. Both series had equal bits and no false death.

## Sizing

The estimate for 0.2.0 added arithmetic and exchange, measured apart, to 20 to 23 ms a step, or 17 to 19 hours for 40 TB. The one whole
step of that kind that had been timed, before 0.1.0, took 36 ms, which would be 30 hours.

## The long checks, 0.2.0

On commit 4a5d678, on 24 cores of a host that had other work, each ran once and found no breach:

| Check | What it met | Time |
|---|---|---|
| Random faults, with `--jobs 14` | 200 runs, 741 faults and 502 generations. The longest stall was 27 s, and the next under 15 s | 662 s |
| The same, on 356ceb8 with `--jobs 18` | 200 runs and 498 generations. The longest stall was 17 s | 594 s |
| Simulator, with `--processes 12` | 100,000 seeds | 111 s |
| Independent check | 82 faults of 19 kinds and 24 killed programs; 70 runs, 85 restarts and 190 merged shuffles | 649 s |
| The same, on 356ceb8 | 86 faults and 26 killed programs; 70 runs, 92 restarts and 204 merged shuffles | 600 s of faults |
