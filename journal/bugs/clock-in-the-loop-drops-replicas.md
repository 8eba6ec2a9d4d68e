# A loop that branches on the clock gets no replicas

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** A loop printed and reset its mean loss once a second, and every new copy was dropped. The run's result was right.

**Cause.** A new copy takes its steps later than its twin, so it takes the other branch, and its variables differ.

**Fix.** None has been tried. The copy would need its twin's readings of the clock. Excusing the difference would be wrong, since such a variable may reach the model later.

**Test.** `tests/training/test_open_copy_bugs.py`: `test_a_loop_that_logs_by_the_clock_gets_its_replicas`, which is expected to fail.
