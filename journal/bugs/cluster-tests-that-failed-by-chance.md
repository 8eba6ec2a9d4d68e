# Cluster tests that could fail by chance

We repeated the cluster tests at two to three times CI's load, and noted how much of its limit each wait used. In
some runs, one node in three also started its workers 2 s late.

| Cause | Evidence | Change |
|---|---|---|
| Linux shares the CPU between sessions, and all of pytest's workers were in one. They inject the faults and watch the clocks | At a load of 95, five busy processes had 1.6 cores together in one session, and 4.2 in their own. Their longest stall fell from 240 ms to 30 ms | Each worker has a session |
| A test lost a node by name, and took it to have an even share of the work | It had spilled nothing in 3 runs of 12. Beside a late node it had 21 of 48 scans to repeat, against a limit of 18 | The test looks which node has such a share. Where none has, the limit follows the node's own share, and for an even share it is as before |
| A program's start counted against a short wait | Loading Lightning three times took 46 of 60 s, and a small program 10 of 15 s | Each step has its own wait, and the small programs have the usual one |
| A node had 4 s to return, and the test spent some on `drumline events` | One `drumline status` took 4.2 s | The absence counts from the event's time |
| A ratio of CPU times included the collector | One pass over all tests' objects takes 0.7 s | It is off meanwhile |
| The injector and several waits knew a dead process by its id alone | Found by reading. A log of signals to missing processes stayed empty | They know an id that has passed to a thread or to another test |
| The gang in the test of a far node could use its spare node too early | It did once, and the test had then been loosened | The spare joins after the delay begins, and the first move counts again |

The tests still rely on real time in one way. A node that the host stalls for 2 s can be taken for dead, and a test
that allows no restart then fails.
