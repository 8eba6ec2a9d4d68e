# Unnamed runs' checkpoints stayed for ever

**Found by** a review (a model).

**Cause.** Only an operator deleted a checkpoint, and nobody knows the id of a run from 200 jobs ago.

**Fix.** A new unnamed run's record says that it goes with its job. The mark is the evidence for deleting, so runs of earlier releases, which were promised to stay, do. Another job that asks for the run by its id clears the mark, since it may be starting from that model.

**Undone.** That fix deleted a saved model without a word, which is worse than the disk space that it saved. Every checkpoint stays again until an operator deletes it, also one that 0.6.0 had marked. Unnamed runs now use up disk and records as named ones always did.

**Test.** `test_an_unnamed_runs_checkpoint_outlasts_the_record_of_its_job`.
