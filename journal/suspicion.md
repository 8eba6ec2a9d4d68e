# How soon to give up on a silent machine

## The problem

A killed machine's connections close, and the controller acts at once. A paused or cut-off machine is only silent,
and so is a healthy one whose packets are late. The gang stands still for as long as the controller waits, and the
next step is due within 3.5 s, of which remaking rows takes about one. A false alarm never changes the answer, but
it costs that node's rows and tasks, and a restart if it has a member.

## Designs

Nodes send a heartbeat every 0.5 s, and silence counts from the last one, so a limit of 2 s acts 1.5 to 2.1 s after
the fault. Each limit below also has 10 ms added for every other node on the same host.

- **A fixed 1 s.** Commit `361cdc7`, "Try declaring a node dead after a fixed second of silence".
- **A fixed 2 s.**
- **Adaptive,** from a floor of 1.5 s or of 2 s: twice the longest recent gap between any live node's heartbeats,
  which is forgotten with a half-life of 10 s.

False alarms are from `benchmarks/faults/false_alarms.py` on 8 idle nodes, in one run each. Gaps are from
`benchmarks/faults/recovery.py`, with 8 members on 4 nodes and few rows to remake.

| | Fixed 1 s | Adaptive from 1.5 s | Fixed 2 s | **Adaptive from 2 s** |
|---|---|---|---|---|
| Next step after a pause, s | 1.39, 0.92, 1.21 | | | 1.96, 2.25, 1.91 |
| Next step after a cut, s | | | | 2.00, 2.23, 2.04 |
| False alarms: 8 busy processes a core, 12 s | 0 | | | |
| 2% of packets lost, 3 minutes | 0 | 0 | 0 | 0 |
| 10% of packets lost, 3 minutes | 5 | 0 | 0 | 0 |
| Stalls of 0.2 to 1.4 s, one after another, 1 minute | 31 | 0 | 0 | 0 |

## What was learned

**Busy cores were the wrong worry.** With the nightly job on small stores, on 16 cores at a load average of about
100, the longest of 1,000 gaps was 0.62 s. A node mostly sleeps, so the scheduler runs it promptly, and its disk work
is on other threads. What makes a live node late is the network, where each lost retransmission doubles TCP's wait
from 0.2 s, and stalls of the whole machine.

**The floor should be about what a false alarm costs.** Waiting out a stall costs its length. Giving up costs the
wait so far, plus a restart and the steps done twice: 1.1 to 1.6 s for the nightly job. Giving up much sooner than
that loses more on stalls than it wins on deaths, and a large cluster has far more stalls.

**A floor of 1.5 s did well here only because the stalls came in a series,** so the short ones had raised the limit
before the long ones came. A lone stall of 1.2 s can pass it. Two seconds meets the target, so it stays.

**Adapting has a price.** After any node's 1.4 s stall, the limit is up to 3.8 s for all, and takes 9 s to return
to the floor. A real fault in that time misses the 3.5 s. These runs do not show its gain over a fixed 2 s: it is
kept for trouble that lasts and grows, where a fixed limit would declare node after node dead, and add the
recomputation to the load.

Not measured: real networks, or a host that swaps.
