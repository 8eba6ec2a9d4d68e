# A run failed if both holders of an unconfirmed checkpoint were lost

**Found by** a reading of the commit's steps (a model), and reproduced in the controller's state machine.

**How it showed.** Both holders were lost for good after the commit's record and before their notes. The run raised `DataLostError`, though the checkpoint before was intact.

**Cause.** The record was the moment of the commit. From then on, readers and `drumline status` were given the new step, so no leader could know that going back was safe.

**Fix.** The record keeps the last confirmed checkpoint beside the new one. A second write confirms the new one, before the program, a reader, the backup or `status` gets it as saved.
A request that finds it unconfirmed and without a live holder withdraws it, and a final one opens its run again. A reader or a restart waits up to 10 s for the notes, since the second loss may not be known yet.
The record names the withdrawn generations, so a holder that returns with its note condemns nothing. Each commit costs one more small write, for which no step waits.

**What failed.**

- Going back after a timeout, with no second write. A reader that had been given step 2 got step 1, and a returning holder condemned the records.
- Letting a reader confirm it at once. On a running cluster, one that polled confirmed the very commit whose holders were then lost.
- Trusting "unconfirmed" in any records. The simulator (seed 657) put the controller's disk back to between the two writes, and the run went back on a confirmed step.
  So a later leader confirms any commit that a node has noted, and withdraws nothing until its records are known to be current.

Holders that are lost after the second write take a confirmed checkpoint with them, and the run then fails as promised.

**Test.** `tests/control/test_copies.py`: `test_a_run_goes_on_from_before_a_commit_that_was_lost_unconfirmed` and the two after it. `tests/faults/scenarios/test_commit.py` loses both on a running cluster.

**Found later,** by an independent check (a model), and tested in `tests/backup/test_unconfirmed.py`:

- `drumline down` and `backup sync` waited for ever for a commit whose holders were lost, since the backup takes only confirmed ones and only a reader settled them. A sync now settles them too.
- Records from between the two writes, beside emptied nodes, withdrew a commit that the backup held. The backup then refused the cluster. A copy there now counts as a confirmation, and such records wait for the listing.

On a running cluster, a final commit whose holders were killed waited out the 120 s for its acknowledgement. The run then went back, and ended with the right result, both from step 0 and after a resume.
