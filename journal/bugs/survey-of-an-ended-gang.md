# A run that ended while no controller led could fail its job

**Found by** running an older check's script again, which stops the controller just before a run's last steps. It failed in five runs of seven.

**How it showed.** The new leader met a `StatisticsError` in `Survey`, gave up its term and failed the job. The last saved checkpoint was kept.

**Cause.** A node takes back the slots of a member that has ended, and keeps its lease. A new leader learns leases from the nodes, so it knew a live gang with no slots.
The survey took a gang's nodes to be those where it holds slots, and found no distance to take the median of.

**Fix.** A gang's nodes include those of all its members.

**Test.** `test_a_new_leader_answers_a_gang_whose_nodes_took_its_slots_back_meanwhile` in `tests/control/test_moves.py`.
