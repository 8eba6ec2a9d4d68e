# A test of replicas gave two imports of Lightning one wait

**Found by** a whole CI run on a loaded machine.

**How it showed.** `test_replicas_last_through_epochs_and_take_over[lightning]` waited 60 s in vain for its replicas.

**Cause.** Workers preloaded PyTorch but not Lightning, so each new member imports that, which took 21 to 28 s in that run. Lightning loads `fsspec` and `rich`, which keep a process id and a random number. A replica therefore differs from its twin at first, and [is started a second time](clock-in-the-loop-drops-replicas.md) to see that these differ in every process. The test had one wait for each import, but none for that one. The events show no stall: the second tries began 22 and 28 s after the first.

**Fix.** Workers preload Lightning, which saves both imports. Its counters go uncompared, as PyTorch's do. A second wait in the test was tried first, and taken back, since it hid what users wait for.

**Test.** That one.
