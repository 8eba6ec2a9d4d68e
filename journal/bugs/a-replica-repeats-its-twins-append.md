# A replica repeats the line that its lost twin had just appended

**Found by** a review of the manual (a model).

**How it shows.** A member appends a line and is killed. Its replica takes over and appends that line again.

**Cause.** A replica's append is held until it leads. Nothing tells whether its twin had made that call.

**Tried first.** We restarted the gang if the replica was held at an append as its twin was lost. A replica that lagged had yet to come to the append, so it took over and the file had two lines.

**Fix.** An heir's appends stay held until it is past the last call that its twin can have made, and one that is held before then restarts the gang. That call is known once every relay has shut the twin out. A twin with no other team to wait for has no such bound. Other held calls go on at once, since a restart would repeat them as well.

**Test.** `test_held_replicas.py`, and `test_and_when_a_replica_takes_over_from_a_twin_that_has_just_appended`.
