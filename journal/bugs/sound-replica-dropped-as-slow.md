# A sound replica was dropped as slow

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** A loop made many quick calls after each short epoch. New replicas were dropped for turns of 35 ms against 10, in two runs of three.

**Cause.** A copy that was catching up was compared with the calls that its twin made at the same time, which were later ones.

**Fix.** It is dropped only if its lag in seconds grows too, since that compares the same calls. None was dropped in three runs. A slow replica goes a second or more later than before.

**Test.** `tests/training/test_missed_sums.py`: `test_a_new_replica_is_judged_by_the_same_calls_of_its_twin`. It replaces a test whose twin had no record of the copy's calls.
