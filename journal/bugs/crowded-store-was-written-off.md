# A healthy store was written off as a shuffle began

With 40 TB on 300 machines and no fault, a node was shunned since "its readers keep failing", and 198 tasks were made again. The store answered the driver.

**Cause.** A read that waits in a store's queue is told so each second. A caller whose handshake waits can be told nothing, and gives up after 3 s.
Two failures on one node, a second apart, and one on another node then sufficed to write the store off. That rule was the same for 4 executors and for 1,300,
which were all dialling every store for the first time. We have no stacks from that node, so we do not know whether its loop or the network held up the dials.

**Fix.** One reader's failures must last a second for every 64 slots, up to 20 s. A pause between two counts as at most 5 s, so two bad moments do not add up.
The driver's own probe tries for as long. A disk's error still counts at once, and a death still ends the wait. Clusters of up to 64 slots act as before.

**Cost.** In a large cluster, a store that is alive but cut off from its readers holds them for up to 20 s longer.

Dialling during the scan would remove the crowd. It was not built: that is 400,000 handshakes, whose effect only real machines would show.
The fix has been tested with a simulated clock, and not on those machines.
