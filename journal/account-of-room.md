# One account of room

## The problem

At 40 TB, one lost machine of 300 stood the gang still for 205 s, and twelve times its share of the input was read again. An independent check (a model) then showed three causes on one host.
A node that refused one write dropped all of the scan that it held. A repair left out every node without room for many outputs of their size before compression, which could be all but one. And once the scan was dropped, a repair needed all of it stored at one moment.

Each part guessed at free space in its own way, and only after a refusal or a loss.

## The design

`data/scheduler/room.py` has each node's free bytes. The nodes are measured twice a second while a query may spill, or less often past 150 nodes. Between two measures, the scheduler adds what it deletes, and takes away what is stored or promised to a running task.
Executors report the bytes that they stored, so sizes are compressed ones.

- **A node takes a task only if the output fits.** It also keeps its reserve, a tenth of its disk, as far as that leaves half of the nodes at work. So disks fill evenly at the end. If no task at all could start, the account is ignored, and a refusal decides.
- **A node gives up spares only when the cluster is full,** which is when the demanded outputs need more than all free bytes, or three quarters of the nodes have no room for the next one. In a repair it must be all nodes. A first version asked for room for two rounds of tasks, and in one run of two read 15 shares again with a fifth of all disk free. It gives up stashes and leftovers, then second copies, then the latest spare stage, and stops once it has room for two rounds of tasks.
- **A refusal drops only what is cheap.** If a worker still waits, rows move to the roomiest node. Spares go after that.
- **Dropped maps are made again with only the buckets that the repair reads.** So even maps that a repair will read can go to make room for it.

## Options for a repair that does not fit

| Option | Verdict |
|---|---|
| Leave out at most half of the nodes, and ask for less room | A rough patch. It ended the stall, but stayed blind once all nodes were nearly full: one split had 58 of 59 shunned |
| Readers stash half of the dropped maps, which are then deleted | A rough patch that worked. It needs room for half of the scan, has all readers in the queue at once, and holds all tasks back while they stash |
| Order the splits by their run of maps | Not built. It helps only a shuffle in two passes |
| **Trim the maps** | Chosen. It needs room for the lost share alone, and the queue does not change |

A trimmed output has the digest of the whole one, so it is still checked against its first. Its objects have other names, its table lists the buckets, and a reader that asks for another fails. A successor adopts none.
A reader that needs another bucket has the trimmed outputs deleted and made again. To keep that rare, a trim covers all that the demanded stages lack, and not only what a gang has asked for so far. With room for the maps four times over, they are made whole again.

## What is in the way

A trimmed shuffle has no stashes, since a map's name changes. A repair that needs every bucket of an earlier shuffle, as when that feeds the dropped maps of a later one, needs room for all of it.
