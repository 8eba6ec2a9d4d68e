# Members keep their slots in a final commit without a leader

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** One member was paused in the final commit while the controller was down. The others held their slots for 40 s and more.

**Cause.** Members wait for that commit, which needs a leader.

**Fix.** Simply ending the members would end their leases, so the next leader would abort the generation and refuse that very commit.
Now, once two machines hold the final checkpoint and its commit has waited for 1 s, the driver has the nodes *retire* the members.
The process ends, and its lease stays without slots until a leader ends it. So the generation is still whole, and nothing is trained again.

**Test.** `tests/training/test_final_commit.py`.
