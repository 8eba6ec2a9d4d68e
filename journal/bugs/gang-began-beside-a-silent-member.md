# A gang began beside a paused member that the leader still waited for

**Symptom.** With a lease of 15 s, as under heavy load, the next generation ran the user's function before the paused member had been ended. An independent check (a model) found it.

**Cause.** A node that had not answered the order to end its members within 5 s counted as having none. That assumed that it had been declared dead by then, but the leader may bear up to 30 s of silence.

**Fix.** The generation is still placed after 5 s, but it starts only once that node has answered, has been heard since, or is dead and out of its lease. Groups of actors do not await a start, and keep the 5 s.

**Test.** `tests/faults/scenarios/test_early_start.py`.
