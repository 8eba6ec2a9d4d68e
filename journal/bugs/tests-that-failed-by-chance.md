# Tests without a cluster that failed by chance

Two tests failed on another machine after they had passed many times on ours.

- **No flag came in a race of two copies.** It was not lost. With the leading copy held back on purpose, the flag
  was planned for call 121 of the test's 120. The test now goes on until its last flag has come.
- **A killed node's port answered.** We could not make that happen again in 25 tries. Either a child that the node
  had just forked still held the listener, or another test had taken the port. The test now holds the port itself.

We then repeated the tests with a clock that jumps by 2 s at a random reading, and with their processes stopped for
up to 1.8 s. That found two more. Reading found the rest:

- **Short timeouts.** They now run on clocks that a stall does not move, such as `tests/support/own_clock.py`.
- **The time of day.** A full quarter of an hour is not taken for a reading of the clock, so a program that spelled
  out the time could fail its test in one second of 900.
- **Round readings.** One value of `time.perf_counter()` in a thousand is a whole number of microseconds, and passed
  for a setting. This one was the product's fault. Now only whole milliseconds do.

Two of pytest's workers also died once without a trace. We did not prove why. The machine had 32,768 process ids and
used them up in half a minute, so a late signal can hit a stranger, and a thread's id is enough. The scripts now run
pytest in a PID namespace, which has four million.

The `epochs` case of `test_rerun_values.py` raced with the trial of the new value. That trial has a second epoch, and is stopped at its first step.
If its ten tiny steps end first, it writes the loop's file for another model, and the run is rightly trained again. The test now holds the trial before that write.
