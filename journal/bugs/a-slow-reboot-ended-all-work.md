# A controller's slow reboot ended all work

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** On several hosts a lone controller was off for 135 s, and every step was ended.

**Cause.** After 120 s without a leader a node ended its work, since it may be on one side of a split.

**Fix.** A node that misses nothing but a lone controller's host waits 900 s. It cannot tell that from a split in which the leader has none of its peers, so a lone leader that loses a node with all of its peers on other hosts starts no program or gang for 900 s, unless one returns or the node is removed. With half of 300 machines lost at random that is nearly certain, as 3% of them lose all five peers. Waiting 900 s in every doubt was the other option, and would have cost that for each loss of a zone. The leader resolves its own name for this, since nodes know each other by numbers. Three controllers keep the 120 s.

**Test.** The last tests of `tests/control/test_splits.py`, and `test_it_outlasts_the_slow_reboot_of_a_lone_controllers_host`.
