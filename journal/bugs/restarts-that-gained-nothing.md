# A gang restarted three times for no gain

**Found by** the 40 TB run on 300 machines, with 256 ranks.

**How it showed.** In three minutes the gang left m19, then m26, then m26 again, and was as slow as before. The first restart lost 156 steps.

**Causes and fixes.**

- A generation that was asked to end took the next commit as its signal, even one of a snapshot from long before. It now waits for a checkpoint from the step at which it was asked, or later. The same holds when it gives way to a job or a drain.
- The gain was reckoned against the median node, though the next slowest sets the pace afterwards: m19 worked for 193 ms, the median for 143 and m26 for 177. It is now reckoned against the next slowest. So a gang with two equally slow nodes stays, unless copies can replace them.
- The cost was taken to be 20 s. The gain must now also be twice what the last checkpoint and the generation's start took.
- What races had shown was forgotten with the generation, and placement never heard of it. The node that is left, and those that lost races, are now left out of the test for room and avoided by that restart. Trial copies pass over them for ten minutes. A restart after a failure may still use them.

The steps that run while the last checkpoint is being saved are still repeated. Pausing instead would take as long, and would leave the check of repeated steps nothing to compare.

**Tests.** `tests/training/test_passing_over.py`, and `test_a_gang_does_not_give_way_at_a_checkpoint_from_before_it_was_asked` in `tests/training/test_lost_steps.py`.
