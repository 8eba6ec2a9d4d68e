# Members keep their slots in a final commit without a leader

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** One member was paused in the final commit while the controller was down. The others held their slots for 40 s and more.

**Cause.** Members wait for that commit, which needs a leader.

**Fix.** None has been tried. No job could be granted those slots meanwhile. Ending the members sooner would repeat the last steps if the program were then lost.
It would also end their leases, so the next leader would abort the generation and refuse that very commit.

**Test.** `tests/training/test_open_copy_bugs.py`: `test_members_end_when_one_is_paused_in_a_final_commit_without_a_leader`, which is expected to fail.
