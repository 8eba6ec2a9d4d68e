# A step of 230 ms for 135 ms of work, and a wrong time left

**Found by** the 40 TB run on 300 machines, with 256 ranks on 33 of them.

**The step is not mended.** Three readings of `status` give, in ms:

| Step | Mean rank's work | Slowest node's work | Its exchange |
|---|---|---|---|
| 231 | 143 (over the run) | 193 | 38 |
| 238 | 139 | 199 | 38 |
| 210 | 127 | 175 | 35 |

So 48 to 60 ms is the wait for one node, m19 or m26 each time. Waits for rows were near zero. The other 35 to 38 ms hardly changed when preprocessing ended, so spilling does not explain them. They include the steps in which another rank was last, since the slowest of 256 in each step is slower than the slowest on average. Means cannot separate that from the network's time. On one member's machine, 74% of the samples were in the model's arithmetic, and no function of Drumline's had over 4%.

**The time left** never heard of `batches(limit=)`. Members now report the present epoch's limit, and later epochs are taken to have it too. A limit that only a later epoch gives, as in this run, cannot be known before that epoch begins.

**Test.** `test_the_time_left_follows_the_limit_of_the_present_epoch` in `tests/training/test_history.py`.
