# A test of moves measured speed

**Who found it.** Two runs of the whole suite, on a busy host. In the second, the hypervisor took a tenth of the cores.

**How it showed.** `test_a_gang_leaves_a_slow_node_whose_ranks_fit_on_no_one_other[in halves]` timed out. The gang had left the slow node, and was still taking steps.

**Cause.** The test gave its 40,000 steps 180 s, which is 4.5 ms each. Beside the suite, 6,000 steps of that program without a move took 3.9 and 4.7 ms each on 0.8.0, and 4.5 and 5.1 with this round's fixes. So the limit lay within the host's noise for both.

The fixes do cost something. With one worker, that loop's step takes 105 to 110 microseconds of CPU where 0.8.0 takes 78 to 86 (three pairs, side by side). That is under 1% of the step above. The rest of the difference in those two pairs is unexplained.

**Fix.** The test waits while the gang takes steps, and fails after a minute without one. Its workload, fault and assertions are unchanged, and the suite's limit of 600 s for a test still holds.

An independent check (a model) agreed that the test was wrong. It noted that both failed runs were last at 7 to 9 ms a step, after their move. [On one host, a move puts a gang on relays](../twins-on-robbed-machines.md#a-gang-after-a-move), which are slower there.

**It failed again,** at the limit of 600 s, in its clean run. The 40,000 steps were there only so that the run could not end before the gang had left. The first epoch now lasts until the gang has left and taken 20 more steps, a second epoch follows, and the clean run takes as many steps.
The throttled node also sleeps in each step, since at a load of 140 the throttle alone made it only twice as slow.
The case in halves [is gone](../leaving-slow-machines.md).
