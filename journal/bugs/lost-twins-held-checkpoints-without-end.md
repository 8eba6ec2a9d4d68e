# Lost twins held checkpoints back without end

**Who found it.** [A storm of losses](../early-start.md#what-is-still-in-the-way), with replicas.

**How it showed.** Under a loss every 5 s, a run went 28 s without a checkpoint. On robbed machines twins are replaced about as often, with no fault.

**Cause.** After a team had lost a twin, checkpoints waited for its successor to be compared. That was one switch for the whole gang, so a checkpoint needed a moment at which no team was waiting. Among many teams there may be none.

**Fix.** Each loss is a hold of its own, and a checkpoint waits only for those that stood when it was staged. Both twins of a team that is struck later have compared it already.
A newer checkpoint no longer replaces one that is nearer to its release, so two may wait.

**Test.** `tests/training/test_saver.py::test_a_checkpoint_waits_only_for_the_holds_that_stood_when_it_was_staged`.
