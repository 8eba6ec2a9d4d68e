# A leader that most nodes cannot reach gives way

## The problem

A stress test dropped all packets to the leader's port. Its etcd still reached the other two, so it kept its term, declared every node dead, and the job stood still for the 47 s of the test.
One machine's link was a single point of failure among three controllers.

## Options

| Option | Verdict |
|---|---|
| Give way once, after losing most nodes at once | Silence does not say whose fault it is. A real loss of most machines would pay for a needless election, and "once" fails if the successor is out of reach too. By then the nodes have also been declared dead, which ends every step that is not repeatable |
| Standbys count the connections that linger with them | Programs count too, and so would a node that the leader keeps refusing. The lead would then go round for ever |
| A node reports to the standbys after a whole search has failed | That is 3 s after the cut at best, and a report can be about the last term |
| **Every controller counts the nodes that ask it who leads** | Built. A node without answers already asks all three, 1.5 s after its last heartbeat, and now gives its id |

The leader gives way if more nodes ask a sound standby and not itself than it hears in any way. So it moves only towards a controller that more nodes reach, a slow leader counts the same questions as its standbys, and dead nodes ask nobody.
The standbys report counts and not ids, since their reports must pass a link that loses large packets. The leader's etcd member stays, so the quorum loses nothing. It just leaves the next 5 s to the others.

The first version looked three times, over 0.3 s. With four of nine nodes cut off and the others only late, it gave way in 3 seeds of 20, because the nodes' first questions are spread over the half second between heartbeats. It now looks six times.

## A search no longer waits for a silent controller

A node asked all three controllers, and asked again only once all had answered or 1.5 s had passed. With the old leader silent, it found the new one up to 1.5 s late. It now goes on asking those that answer.

## What the past cost

A new leader waited for missing nodes for 3 s, and 10 ms more for every record of a node, even a removed one. Those 10 ms were meant for logical nodes that share a host's cores, and now count only the live nodes of the most crowded host.
These figures are from the controller's state machine alone, with 300 live machines of which one does not report.

| | Before | After |
|---|---|---|
| Until programs are served, with no past nodes | 6.1 s | 3.1 s |
| With 20,000 past nodes | 60 s | 3.1 s |
| The leader's CPU time to take over, with 20,000 dead nodes | 0.98 s | 0.39 s, which is decoding their records |
| `status --json`, likewise | 6.9 MB | 0.44 MB |
| `status --json` after 1,200 jobs with a saved run each | 1.7 MB, and growing | 0.45 MB |
| The heap that each further such job keeps | 6.1 KB | 3.5 KB |

`status` lists the 1,000 nodes that died last, and 200 of the runs whose jobs are forgotten. Such a run also drops its members' figures. Its record stays as long as its checkpoint does.
A dead node is not forgotten by itself: it may hold a checkpoint that old records lack, and only an operator can say that it will not return.

## A node that joins before it has read its checkpoints

A node checked every copy against its digests before it joined, and a job that needed it gave up after 300 s. It now checks 256 MiB first, and of the rest only that the files are there and long enough. Those are checked right after, newest first.
Keeping them out of its registration until then was not an option, since the leader judges the age of its records by that list. Readers check every part anyway, but the leader [counts a copy as saved](bugs/unread-copies-counted-as-saved.md) only after its check.
