# A shuffle never ended on a network that was split in two

**Found by** an independent check (a model), before 0.6.0 was released.

**How it showed.** Twelve of 24 nodes could not reach the other twelve, but all reached the controller and the program. No reducer finished in 240 s. With 0.5.0 the query took 31 s.

**Cause.** One whole side has to be shunned at once. The cap allowed one more node every 10 s, and each came back after 30 s, so there were never more than about six.

**Fix.** The cap is lifted once nodes have been held at it for a minute in which no task finished for the first time. The query then took 103 s, and 93 s on 16 nodes whose connections were reset.
A cap that grows sooner was not built: for a minute, a burst of load looks the same as a split, and shunning many nodes in a burst is what made 300 machines collapse.

**Later.** At the cap, both ends of a failed read now probe every node. If each node is in reach of just one of them, load cannot be the cause, and the smaller side is shunned at once.

**Tests.** `test_the_cap_is_lifted_only_when_it_has_stopped_all_work_for_a_minute` and those after it, in `tests/runtime/test_node_health.py`.
