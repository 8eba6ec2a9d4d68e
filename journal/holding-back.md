# When a waiting gang may hold others back

A large gang starves unless it can hold smaller requests back. It deadlocks if it holds back a request for which one of its slots' holders is waiting.
The controller cannot see what a program waits for, so it goes by what a holder could be waiting for.

| Option | Why it lost |
|---|---|
| Count on every gang and group to end | A job with a group waits for its own next gang |
| Never hold back a job that holds something | A job with overlapping groups or actors starves the gang |
| Hold back in windows that double | A job that trains ten times under one group would wait through ten windows |
| **Count on a doubtful holder only while it is young** | Chosen |

A holder is doubtful if it is an actor, a group whose job has a gang in the queue, or a gang that lends its slots while one of its job's workers asks for a gang.
It is young while its age is under a quarter of the gang's wait. Holders that last L seconds are all young once the gang has waited 4 L, so the stream is
stopped and the gang starts. A holder that does wait for a held request grows old, since its age rises four times as fast as that limit, and the request passes.

`control/scheduling/overtaking.py` has the rule, and [the manual](../docs/internals/placement.md#who-goes-first) describes it for users.
