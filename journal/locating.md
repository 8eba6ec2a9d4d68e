# Telling ranks where their rows are

## The problem

In `night` the driver used 0.9 to 1.07 cores at 28 million rows a second, and the gang wants up to 62 million. Two fifths of its Python time located ranges, at
13 µs each on those machines. The same process schedules the last stage during the first epoch. See [the step](steps.md).

## The roofline

62 million rows a second are 36,000 chunks. A window of 5 GB lasts a second, and has about 150 ranges for each of 256 ranks. So the driver must give 256 answers a second,
whatever they hold. Assigning the chunks takes a few sorts of the window.

## Options

`python -m benchmarks.scale.row_service` asks the real service for 62 million rows a second, as 256 ranks would. The three runs alternate, on a busy host.

| Design | The driver's cores | Verdict |
|---|---|---|
| A rank's ranges from its own NumPy calls, and then cut one by one in Python | 0.37, 0.41, 0.39 | As it was |
| **Many ranks' streams laid end to end, and cut in one pass** (ce9df02, 0c0d3c3) | 0.12, 0.12, 0.12 | Chosen |
| Each member assigns the window from a table of its blocks | | Not built. A rank's share depends on every other's, since chunks are traded. All members would sort the whole window, which has a million chunks at 40 TB, between two steps. They keep no thread |
| One member or relay for each node does so | | Not built. It is the same work on 32 machines in place of one, and on the cores that the step waits for |
| The driver sends packed numbers, and members make the ranges | | Not built. It would move about a third of what is left to the members |

What remains grows with the rows read in a second, and with ranks times windows. It does not grow with the cluster or the dataset.

Ranks are cut in groups of about 1,024 buffers, so the first answer of a huge window does not wait for all ranks' ranges. Buffers whose rows are far longer than the
average are rare, and still get their extra cuts from a Python loop. Twins had shared their located buffers, which is no longer worth its code.

## The rows are the same

The tests' digests of the plan did not change. We also compared old and new code on 1,500 random datasets, with uneven and empty blocks, both kinds of assignment and up to 33 ranks. All
288,292 buffers had the same rows in the same order. In seven of them two neighbouring ranges are now one, which changes the estimate of their size.

## The member's side

A member has no loader thread. It makes its next batch while it waits for the sum. For 2,048 compressed rows of 76 bytes that took 0.27 ms of CPU, with a p99 of 0.8, over 2,930 steps on
one host. Under the profiler, picking took 0.08 ms and Blosc 0.07, and no other function over 0.03. We left it alone.
