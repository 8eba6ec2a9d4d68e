# Resets spent a gang's restarts

**Found by** the test of two gangs under resets, which was then given `max_restarts=150`. An independent check (a model) objected to that.

**How it showed.** With a reset every second or two, a run failed although nothing had died. With `max_restarts=0`, one reset did that.

**Cause.** A member or relay that lost its connection exited as if it had crashed. That also counted against its node.

**Fix.** Such a process now ends with the cause "reset". A lost generation does not count if a connection closed, none of its processes had died, and all of its nodes still answer.
Resets count again once they have gone on for 300 s without a new checkpoint, so a run that can never save still ends.

The gang still restarts. Making its connections again was not tried: the native loop, the relays and the mesh would each have to keep and repeat frames.

**Cost.** A firewall that rejects only the workers' ports fails a run 300 s later than before. So does a training function that exits with code 104.

[A member that ends its own connections](exec-passed-for-a-reset.md) at first passed for a reset too.

**Tests.** `tests/training/test_reset_members.py`, and `tests/faults/scenarios/test_two_gangs_under_resets.py`, which has the default limit again.
