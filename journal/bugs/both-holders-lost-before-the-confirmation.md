# A run fails if both holders of an unconfirmed checkpoint are lost

**Found by** a reading of the commit's steps (a model), and reproduced in the controller's state machine.

**How it showed.** Both holders were lost for good after the commit's record and before their notes. The run raised `DataLostError`, though the checkpoint before was intact.

**Cause.** The record is the moment of the commit. From then on, readers and `drumline status` are given the new step, and a holder may have noted it.

**Fix.** None. In a trial the leader put the earlier checkpoint back once the wait for the notes had run out. That passed this case, and did two worse things: a reader that had been given step 2 got step 1, and a holder whose answer had been lost condemned the records when it returned.
Hiding a commit until a second write confirms it would avoid those, but only moves the moment. The holders can as well be lost after that write and before the program hears of it, and a later leader cannot tell whether it heard. Either way two machines are lost within milliseconds of a point at which their loss ends the run anyway. The earlier checkpoint stays on its nodes, for `drumline checkpoints salvage`.

**Test.** `tests/control/test_copies.py` has the expected failure, and the two tests that the trial broke.
