# A run changed its kind of processor

**Found by** a review of the manual (a model), which admitted it.

**How it showed.** On a cluster of two kinds, a run that restarted while its own kind was busy or rebooting went on with the other, and ended with other bits. The program said so only if a repeated step differed.

**Cause.** Placement preferred the run's kind, but the queue started it as soon as any slots were free.

**Fix.** The queue counts only nodes of its kind while those could hold it: live or dead, for 300 s. With a `queue_timeout`, it does so for half of that. After that the run goes on with another kind, keeps to that one, and the program says so. Failing it was not chosen: equal bits cannot be had then, and the model is as good. A cluster that was rebuilt on other machines waits for nothing.

At first the wait for live nodes had no end. An independent check (a model) found a run that waited for ever behind its own job's actor. Such slots no longer count.

**Cost.** On a mixed cluster, a machine that never returns holds the run up for 300 s. The controller forgets a dead node's kind, so that goes for one of either kind.

**Test.** `test_a_resumed_run_waits_for_its_kind_of_processor` in `tests/control/test_placement.py`.
