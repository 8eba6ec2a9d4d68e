# A resize doubled one worker's tracked sum of fractions

**Found by** an independent check of [an earlier fix](a-resize-guessed-which-counts-were-shared.md) (a model).

**How it showed.** One worker added up its losses in a tracked array. After a resume with two workers, each had that sum, and their total counted the first epoch twice.

**Cause.** A tracked array of fractions counts as the model, which needs no naming. With one old rank, nothing showed that it was a rank's own.

**Fix.** The new ranks show it: weights stay equal, and a rank's own sum does not. So each snapshot after such a resume compares those arrays, and the run is refused before a checkpoint holds one that differs, unless `changed` names it. That is the rule for what differed between the old ranks. It costs a digest of those arrays in each snapshot, until the gang restarts. An independent check (a model) found that it also refuses weights that are averaged only now and then, and a module's own running buffer, until they are named. The message says so, and `test_weights_that_are_averaged_once_an_epoch_need_no_naming` is expected to fail.

**What is left.** A sum that is equal on all ranks both before and after, or that goes on with one worker, has the same values as a weight, so no fix is possible short of refusing every resize. One that first differs after a checkpoint is missed if the gang has restarted or got replicas by then.

**Test.** `test_one_workers_tracked_sum_of_fractions_is_not_doubled` and the two below it. `test_a_tracked_sum_of_equal_fractions_is_not_halved` is expected to fail.
