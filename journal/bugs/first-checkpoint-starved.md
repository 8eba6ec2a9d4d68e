# The first checkpoint of a large query took 46 s

**Found by** the 40 TB run on 300 machines, with 256 ranks.

**How it showed.** Step 1 was saved when the gang was at step 157. Later checkpoints came only before restarts.

**Cause.** The first checkpoint encodes the record of all the query's outputs. The encoder gave way to the driver's loop after every millisecond or two, and the loop was busy making rows. The driver's stacks show about 2 s of encoding, spread evenly over that whole wait. Paced reads were a wrong guess: a holder's reads are not paced.

The later gaps were mostly the [needless restarts](restarts-that-gained-nothing.md). No checkpoint is taken by the clock until lost steps have been repeated and compared, which filled two of the three later generations. The other lasted 27 s, and a save of 6 to 7 s makes the default interval at least 24 s.

**Fix.** The encoder's turn lasts as long as the rest of the loop's did, up to 50 ms. Beside a loop with turns of 30 ms, 128,000 parts took 3.88 to 3.92 s, and now take 0.09 to 0.14 s (three alternate runs).

**Still open.** Each rank had 0.5 MB of its own, or 134 MB in all. A holder fetches and syncs such parts one at a time, which probably explains the 6 to 7 s. No holder was profiled. The limit of 8 MB a second would keep the interval at 17 s anyway.

**Test.** `test_a_busy_loop_does_not_starve_the_record` in `tests/data/engine/test_record_writer.py`.
