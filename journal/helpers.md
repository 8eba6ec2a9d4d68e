# A member's further slots compute its pieces

## The problem

The main job has 64 workers. They took 22.5 ms a step where 256 took 11, and [BLAS threads](cores.md) gain little on a small model.
The floor for k slots is the step of k times the workers: 2.3 ms of arithmetic for 2,048 rows, and the same sum.

## Threads or processes

Sixteen pieces of 512 rows, on a host whose load was five times its cores. These are the tenth percentiles, in ms.

| | NumPy | PyTorch |
|---|---|---|
| Four pieces alone, which is the floor | 2.3 | 3.0 |
| Four threads | 12.0 | 13.9 |
| Three new forks in each call, with PyTorch loaded | 312 | |

The load is hard on threads, since one that loses its core keeps the GIL. On quiet machines, with pieces of 2,048 rows, [they took 1.6 times the floor](cores.md). But they would also be wrong:
the nightly model fills one `sums` for every piece. A fork in each call is always right, and even on a quieter host three took 42 ms.
Pickling the function in each call was not built, because it would part that model's gradients from the vector of which they are views.

So the forks stay, and each call brings them up to date.

## Never a stale variable

- **Arrays go by address.** A fork has the member's addresses, so each call copies every reachable array's bytes to the same place. Views, strides and alignment stay.
- **Holders go as their difference from the fork.** After a call the helper goes back to that state. Otherwise a function that keeps `w.T` until the loop sets it to `None` would keep the old one, since the member's holder looks unchanged.
- **What cannot be sent exactly must not change,** or the helpers are forked anew: sets, hooks, libraries' objects and settings. That gets 2% of the time.
- **What no walk sees gets no helpers.** At first it was only probed, on the batch's first 8 rows, which [gave wrong models](bugs/helpers-kept-hidden-state.md). The probe stays as a second defence.

After any doubt the member computes the whole batch. A piece has one thread for any k, so the bits are those of one slot.

## What it gains

| One host, with a load of 25 to 45 on 32 cores. Median step, ms | 16 workers | With pieces | 4 workers of 4 slots |
|---|---|---|---|
| The nightly job, three turns | 12.9, 5.9, 8.2 | 10.5, 8.2, 9.5 | 10.4, 8.9, 11.1 |

Four workers of one slot took 14.0 beside 7.4 with four, and ended with the same weights. On four cores:

| Median step, ms | 4 workers | With pieces | 1 worker of 4 slots |
|---|---|---|---|
| NumPy | 2.9, 4.0, 8.8 | 3.4, 4.5, 5.0 | 3.4, 5.6, 4.7 |
| PyTorch | 3.8, 10.7, 6.9 | 9.0, 9.9, 11.0 | 13.3, 14.8, 23.1 |

**The target of 1.1 times is not shown for NumPy, and PyTorch is far from it.** In the quietest turn, NumPy's call spent 0.22 ms on sending, 0.06 on receiving and 0.16 on the probe.
PyTorch's spent 1.2, 0.4 and 1.1, since a module has many holders and new gradients in each step. Its pieces of 512 rows are dear even without helpers.

**On eleven real machines the first version gained nothing:** 23.6 and 30.1 ms for 22 workers of 4 slots, against 10.6 and 19.0 for 88 workers.
The members took their helpers' cores for spare ones. So they polled for 20 ms, which [nearly doubles a step there](placement.md#keeping-other-work-out-of-the-way), and none slept on a core of its own.
Helpers now count as neighbours. A helper that has not woken when the pieces are done is not awaited. We timed neither change alone.

## Each part of sharing between members

`benchmarks/training/sharing.py` has one node of four members, whose pieces sleep for 4 ms. Mean step in ms, in three turns.

| | No fault | One member is four times slower | In each step one is 12 ms late |
|---|---|---|---|
| `all_reduce` | 25.6, 26.0, 22.4 | 68.2, 67.8, 68.0 | 32.1, 33.6, 32.5 |
| `map_reduce` | 22.6, 24.9, 24.1 | **29.3, 29.7, 29.0** | **24.7, 26.3, 26.2** |
| If a slow member takes the last pieces too | 21.6, 23.3, 24.6 | 36.0, 36.2, 35.3 | 25.8, 26.6, 61.0 |
| If the next batch is not shelved early | 23.1, 22.4, 25.5 | 30.1, 30.0, 28.6 | 29.1, 25.9, 26.9 |

Sharing and the rule for slow members win under their faults, and stay. Early shelving gained 6%, which is near the noise, and it stays too.
With no fault, on the eleven machines, pieces took 12.7 and 18.7 ms against 10.6 and 19.0, so they are not the default form.

## The checked epoch of `full`

CPU time for a row, in ns:

| Batch | 2,048 | 16,384 | 65,536 |
|---|---|---|---|
| The model on the whole batch | 1,117 | 1,499 | 1,940 |
| On 2,048 rows at a time | 1,126 | 1,170 | 1,118 |
| The audit | 7 | 2 | 3 |

So the benchmark's function cuts a long piece, and that epoch runs with `--pieces --batch 65536`.
