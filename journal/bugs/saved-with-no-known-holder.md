# A checkpoint was called saved with no known holder

**Found by** `.ci/run`: the recorded fault run of `tests/independent` logged "checkpoint saved: step 20, on its nodes" just after a change of leader.

**Cause.** One flag meant two things: that two machines have noted a commit, and that it may never be given up. A new leader must keep any commit that a node has noted, since its records may lack the confirmation. It did so by confirming it, on the first node's report. A request that could wait no longer confirmed one too, with one holder or none.

Nothing was pruned on that word, and no writer was answered. Both have always waited for two notes. Every recorded commit had also been fsynced on two machines. So the event and `status` were wrong, and no data was at risk.

**Fix.** Such a commit now *stands* (`RunRecord.stands`): it is never withdrawn, and is given to readers and the backup. Only `Copies` confirms, once enough live holders have noted it. Until then there is no event, and `status` shows the step as being saved. Once its job has ended, `status` shows it as the run's checkpoint, with the holders that it has, or a model on the last machine could not be listed. It costs one more write after a change of leader in mid-commit.

**Tests.** `test_a_new_leader_calls_a_commit_saved_only_once_it_knows_two_holders` and the next, in `tests/control/test_copies.py`.
