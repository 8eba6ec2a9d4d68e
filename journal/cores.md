# A gang's idle cores

In 0.2.0 a member had one thread, whatever its slots. Sixty-four workers of 8,192 rows then need 8 to 24 ms for their
arithmetic alone, with most of the cluster's cores idle. There are three ways to use those cores on the same global batch.

`benchmarks/training/cores.py` ran the example's model with 2,048 rows for each core, on 32 virtual machines of 4 cores. No
rows moved. These are two turns, before members [slept on cores of their own](exchange.md), which helps only the first row.

| On 128 cores | Step, ms | The mean member's arithmetic, ms |
|---|---|---|
| **128 workers** | **7.1, 7.4** | 2.0, 2.0 |
| 64 workers, each with two pieces on its own threads | 7.5, 7.9 | 2.6, 2.7 |
| 32 workers, each with four pieces | 7.8, 8.1 | 3.1, 3.3 |
| 64 workers with two BLAS threads | 14.4, 13.8 | 2.7, 2.7 |
| 32 workers with four BLAS threads | 15.9, 17.4 | 4.1, 4.4 |

On 12 machines of 8 cores, 96 workers took 7.0 and 6.5 ms, and four pieces 7.7 and 7.3.

**More workers win,** and need no change to the model. We had expected them to pay in the exchange, but a node now sends one
vector however many members it has. Pieces come close, and the user must write them, so Drumline has no API for them. BLAS threads
lose on this model: its products are small, the rest of its arithmetic stays on one thread, and the idle threads poll all through
the all-reduce, on the cores that the network needs.

They are right for large products, so `slots_per_worker=k` still gives k threads. The count is read when a library is loaded, so
each count has its own warm parent. A checkpoint records it, because bits can depend on it, and runs of 0.2.0 keep one thread.

## Stopping the polling made it worse

On one host, limiting OpenBLAS's polling to about 0.1 ms cut a step's CPU time from 28 ms to 12, with no clear change in its length. So we
made that the default (e7623ec). On real machines it doubled the step. The calling thread polls for its helpers without end, and a
helper that has slept often wakes on that very core. With 24 workers of four threads on 12 machines, in ms for a step:

| | The example's model | A product of 1,024 × 1,024 matrices |
|---|---|---|
| One thread | 16.0 to 21.2 | 32 to 36 |
| **Four, polling as by default** | 14.2, 14.5 | 15.8, 16.4 |
| Four, polling briefly | 26.3, 32.5 | 13.3, 17.2 |
| The same, with the member bound to four cores | 49.9, 60.0 | 13.6, 13.9 |
| The same, with each helper bound to one core | 11.1, 12.2 | 13.5, 15.0 |

The last row is the best, but it means finding a library's threads and binding them for good, which is safe only if the gang has
the machine to itself. It would still lose to more workers. So the libraries keep their defaults.
