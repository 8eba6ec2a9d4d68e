# Tracked names slowed every step

**Who found it.** The search for [why a test of moves timed out](a-test-of-moves-measured-speed.md). It was never released.

**How it showed.** A tiny loop's step took a fifth to a third more CPU than on 0.8.0. In the nightly loop, the time between two steps had more than doubled.

**Cause.** [The look at each tracked name](../tracked-names.md) follows every step. It made five calls for each name, and set off the member's audit hooks, all with cold caches.

**Fix.** What stays the same is worked out once, and the usual look makes no call. It fell from 88 to 23 µs: see [the figures](../between-two-steps.md).

**Test.** `python -m benchmarks.training.one_rank` shows the time. `tests/training/test_rebound_names.py` has what the look must catch, and that it keeps no old holder alive.
