# Lost packets

## The problem

A step of 32 machines sends 192 frames, and nothing follows a frame on its link until the next step. If a frame's last packet is lost, the receiver has no later one to report,
so TCP waits for its timer: at least 200 ms, which is twenty steps. With one packet in a thousand lost, that strikes a fifth of the steps.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| `TCP_RTO_MIN_US` | It needs Linux 6.15. A short timer also races the peer's delayed acknowledgement, and a false alarm shrinks the window |
| `rto_min` on the route | It needs root, and changes all of the machine's traffic |
| Datagrams, with resending of our own | A second transport, with its own encryption and its own firewall rule |
| A short frame behind every frame | It would double the packets, and on these machines a packet costs more than its bytes |
| **A short frame only when an answer is overdue** | Chosen. The receiver acknowledges it out of order, and the sender's kernel resends at once |

A team that waits *nudges* the hubs that have not answered, which mends a lost part. A hub that has unacknowledged bytes for that team echoes, which mends a lost answer.
It also nudges those whose parts it lacks, which covers the route from all to all and the way between [districts](districts.md). No frame is ever sent twice by us, so no sum can count one twice.

"Overdue" is twice the median wait for that size of call, plus 1 ms. A high percentile would chase its own tail, since losses delay a fifth of the steps by just that threshold.
The wait for the first slice includes the slowest member. The wait for the others does not, so it has its own, much shorter, median.

## Results

`python -m benchmarks.faults.lost_packets`: 12 network namespaces, 8 ms of sleep and 42 KB a step, in spells of 8 s. The host was busy with other work, which moved the
median between 11 and 17 ms whether or not packets were lost.

| One packet in 1,000 lost | Before | After |
|---|---|---|
| The mean step, ms | 33.0, 25.7, 20.2 | 13.9, 16.7, 13.2 |
| The same in the next spell, with no losses | 12.5, 15.0, 14.6 | 17.6, 16.3, 11.7 |
| The p99, ms | 225, 224, 219 | 27, 26, 20 |
| Steps over 150 ms | 47 | 0 |

The means' ratio fell from 1.87 to 0.96, against a target of 1.15. With 32 machines, losses are 2.7 times as frequent, and that was not run.
On 11 real machines with no injected losses, a team's wait was overdue in 2 to 10% of the steps.

**A trap:** the first benchmark showed no cost at all. The filter saw each frame as one large packet, and when several segments are lost together, Linux probes after two round trips.
The links now carry single packets. Likewise the test first passed without nudges, because our sockets bound TCP's timer at 2 s.
