# Getting a batch from the store into a step

What this entry calls a hand is now called a shuffle buffer. [Row traffic](row-traffic.md) has the later compression of its rows.

## The problem

At `host` size the median step took 0.84 ms and the p99 step 4.2 ms, and 4.1% of training time went to waits
for rows, against a target of 2%. Timers inside the members showed that nothing waited for the network. Every
53rd step copied a whole 2 MB hand into shuffled arrays, which took 1.9 ms on average and 3 to 5 ms on the slowest
rank, and the gang waited for that one.

The same copy took 0.3 ms in a loop on its own. The first guess, page faults on the store's mapping, was
wrong: there were none. The hand is cold, having been written by the node on another core, and NumPy's `take`
first copies a strided column whole, so the rows passed through memory three times, on all ranks at once.

## Options

Eight members on four nodes, with the variants taking turns inside one run, on a host that was busy.

| Copy | For a hand, µs | Mean step, µs | p99 step, µs |
|---|---|---|---|
| A whole hand, by column (before `fdaa49f`) | 2,917 | 1,167 | 5,599 |
| **Each batch when it is due** | 270, and 51 a batch | 1,158 | 2,930 |
| The same, from a private copy of the hand | 1,085, and 54 a batch | 1,235 | 4,067 |

Also tried on cold memory: scattering in place of gathering (1,056 µs a hand against 872), fancy indexing
(five times slower than `take`), and touching each row's cache lines with a tight one-byte gather first, to overlap
the misses (35 to 39 µs a batch against 26 to 28).

Not built: a thread. `take` releases the interpreter lock, but each hand-over of the lock stalls one rank, at a
different step on each, and the gang pays for all of them.

## The choice

Rows of plain numbers are copied a batch at a time, straight from the pinned hand. It halves the p99 step and
brings stalls under 1% of training time. **It did not make the mean step shorter**, which I had expected: a
random row costs 50 to 100 ns of memory latency whenever it is read.

That left 51 µs in every step, so the copy became `_pick.c`: one pass, with prefetching and no temporary. The time
between steps fell from 83–93 µs to 61–71 µs in four runs of the whole job on a busy host, where the MPI script
takes 74–94 µs. A much lower figure needs a less random order, which `shuffle=True` rules out.

Rows with text or lists are still arranged a hand at a time, since decoding dominates there.
