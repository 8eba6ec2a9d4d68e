# Backup attempts added load to a shuffle that waited for its stores

With 40 TB on 300 machines, the machines were half idle from 185 to 215 s, and one was shunned because its tasks stalled. Nothing was lost.

**What we saw.** The stores had just begun to read spilled pieces, and the second pass fell from 330 to 180 tasks a second. The busiest daemon used 76 to 98% of a core.
The driver's stacks show it going through overdue tasks and starting executors, and dials rose from 4 to 16 a second on each machine.

**Cause, as far as we can infer it.** Each task reads many stores, so one busy store makes tasks late on every node. An eighth of all slots, 166, could then run backups
ahead of new tasks. A backup reads the same store. The loser's executor is ended, and its successor must dial every store again.

**Fix.** At most 16 backups go ahead of new tasks, unless a gang waits for rows. Slots that have nothing else to do take any number, as before.

**Open.** This removes the added load, and not the store's limit. We do not know whether the shunned node was that store. The gain has not been measured.
