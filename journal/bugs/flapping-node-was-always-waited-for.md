# A node that kept going away held up a query

**Found by** an independent check (a model), before 0.6.0 was released.

**How it showed.** One of four nodes was paused for 2.6 s in every 2.9 s, while reducers ran. The query took 70 s, and 15 s with 0.5.0.

**Cause.** The node always came back in time to keep its outputs, so they were never made elsewhere, and every reducer worked only while it was up.

**Fix.** A node that goes away for the third time in a minute is not waited for. The query takes 20 s.

**Test.** `test_a_node_that_keeps_going_away_is_no_longer_waited_for`, in `tests/data/engine/test_absences.py`.
