# Allocator settings for workers

**Problem.** First-touch pages are slow on this class of machine (1.2 GB/s, against 9.9 GB/s for reused
ones), and both allocators in a worker hand freed memory back to the kernel by default. But a slot has only
150 MB, so keeping everything is not an option either.

**Probe.** A process imports NumPy, Polars and PyArrow and forks, as a node does. The child, on one thread:

- Polars: scans 16 of the nightly job's 33 MB logs, filters, sorts and aggregates each.
- NumPy: 1,000 steps of arithmetic on a 4 MB vector and a 0.5 MB matrix, making temporaries.

Three runs of each setting, seven settings at a time, on a 32-core VM that was doing other work, so the
times are noisy and the fault counts are the better guide. Memory is the child's private dirty memory,
sampled after each file, so a peak inside a query is missed. glibc 2.36, Polars 2.2.

| Polars' jemalloc | Time, s | Page faults | Highest sample, MB | After 2 s idle, MB |
|---|---|---|---|---|
| Default | 1.91–2.29 | 152–157 k | 46–50 | 34–44 |
| One arena, no background thread | 2.10–2.63 | 147–148 k | 38–40 | 37–38 |
| and `oversize_threshold:0` | 1.51–1.99 | 55–63 k | 69–75 | 37–64 |
| **and that, with a 5 s decay** | 1.79–1.97 | 23–38 k | 79–88 | 68–88 |
| One arena, never decay | 1.53–1.69 | 26 k | 97 | 97 |
| One arena, `thp:always` | 1.70–2.06 | 6–9 k | 40–43 | 32–37 |
| The same, `oversize_threshold:0`, 1 s decay | 1.62–2.00 | 14–16 k | 88–89 | 37–82 |

| glibc malloc | NumPy time, s | Page faults |
|---|---|---|
| Default | 5.6–6.7 | 2,178 k |
| **mmap threshold 32 MB, trim threshold 64 MB** | 0.49–0.73 | 3.4 k |
| and `glibc.malloc.hugetlb=1` | 0.55–1.73 | 0.5–0.7 k |

**Chosen:** the bold rows (`node/environment.py`). A variable set in the node's own environment wins.

- glibc was the surprise: a factor of nine, on the kind of code that a training step is made of. I had
  expected its self-adjusting thresholds to cope with a steady loop. Reasoning: they stop at twice the largest
  freed block, and a step frees more than that, so the heap is trimmed and regrown each time.
- jemalloc purges blocks of 8 MB or more at once, whatever the decay time. Turning that off removes 60% of the
  faults for about 25 MB.
- Never decaying is no faster within the noise, and an idle worker would keep its peak for good.
- Huge pages cut the faults most but not the time. Reasoning: the cost is zeroing and backing the memory, not
  the trap.
- jemalloc's background threads do not survive the fork, so they only cost the warm parent two threads.
  Without them decay runs only on allocation: an idle worker keeps its last few dozen MB until its lease ends.

Arrow was later moved from its own mimalloc to glibc too: see preprocessing-speed.md.

## On whole jobs, the decay time did matter

The probe repeats one query, so it reuses its pages at once. An executor goes from one kind of work to another, and
Polars sets jemalloc to give back whatever lies unused for half a second. The probe had shown no gain in time
from a 5 s decay, but whole jobs did. Preprocessing only, with 8 executors on a loaded host, one run each. The new rows also have the
smaller changes of preprocessing-speed.md. Memory is the highest private memory of any executor after a task.

| | Executors' page faults | Their CPU, s | Memory, MB |
|---|---|---|---|
| Nightly job on 4 GB, 0.5 s | 680 k | 42.1 | 99 |
| **5 s** | 259 k | 35.3 | 85 |
| Second job, 0.5 s | 1,363 k | 41.2 | 111 |
| **5 s** | 569 k | 38.5 | 106 |

Huge pages in both allocators lost again, in two runs each: 46 and 49 s of CPU against 49 and 47. They also made an
executor's first task take 245 to 271 ms instead of 135 to 149, and that task is what a recovery waits for.
