# A run changed its kind of processor

**Found by** a review of the manual (a model), which admitted it.

**How it showed.** On a cluster of two kinds, a run that restarted while its own kind was busy or rebooting went on with the other, and ended with other bits. The program said so only if a repeated step differed.

**Cause.** Placement preferred the run's kind, but the queue started it as soon as any slots were free.

**Fix.** The queue counts only nodes of its kind while those could hold it: live or dead, for 300 s. With a `queue_timeout`, it does so for half of that. After that the run is placed on another kind. A cluster that was rebuilt on other machines waits for nothing.

At first the wait for live nodes had no end. An independent check (a model) found a run that waited for ever behind its own job's actor. Such slots no longer count.

It then went on with only a notice, which an independent check (a model) did not accept as a fix. Equal bits cannot be had there, so the members now refuse before their first step, unless `changed` names `"processor"`.
A run that began on mixed kinds, has `deterministic=False` or extends a finished one has no bits to keep, and gets the notice.

**Cost.** A run whose kind stays away now fails and keeps its checkpoint, also on a rebuilt cluster. On a mixed cluster, a machine that never returns holds the run up for 300 s. The controller forgets a dead node's kind, so that goes for one of either kind.

**Test.** `test_a_resumed_run_waits_for_its_kind_of_processor` in `tests/control/test_placement.py`, and `tests/training/test_other_processors.py`.
