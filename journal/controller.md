# The controller: what is durable, what is rebuilt, and when it may speak

## The problem

The controller must hand out a lease in about a millisecond, yet never say anything that a successor could
contradict: a generation number, an attempt, an incarnation, a saved checkpoint. It must also be drivable by
a simulator, so it can do no I/O of its own.

## One outbox

`Controller.handle(input)` returns effects. State changes in memory at once. Changed records join an ordered
queue of batches, with one write in flight, and `Outbox.when_durable` holds an action back until everything
queued before it is on disk. Replies, refusals and notices wait there by default. Only leases, pings and
heartbeats go straight out. If a write fails, the whole machine is thrown away, and the next term loads the
records. So there is no undo code, and the disk always holds a prefix of the changes.

The alternative, not built, was to change memory only after each write. Every part would then need a
"pending" state, and a commit and an abort in flight together would need a rule. Here they change one record
in the order of arrival.

Leases are not recorded. A new leader takes them from each node's `Register`, and holds programs' requests
until every node that was believed alive has reported or has had 3 s. Answering sooner would send a pool a
list that lacks the leases of nodes yet to report, and its holder would take them for ended.

Measured with a real controller on SQLite, on one 32-core host that was running other work:

| | |
|---|---|
| Lease request to grant, 1,000 stand-in nodes on real sockets in one process | median 0.23 ms, worst of 200 3.0 ms |
| Those nodes idle, two heartbeats a second each | 10.5% of a core, 37 MB |
| Registering all 1,000; `GetStatus`; admitting a gang of 256 | 0.45 s; 33 ms; 33 ms |
| A commit (one write and two notes), three real nodes | 4 to 5 ms |

## Silence

The leader's clock advances only on its ticks, by at most 0.2 s each. Its own pause or overload therefore
does not count as anyone's silence. A node is dead after 2 s, or twice the longest recent gap between a live
node's heartbeats (halving every 10 s, 30 s at most), plus 10 ms for each other logical node on its host. So
1,000 nodes on one host get 12 s, and real machines 2 s. [Scaling](scaling.md) has how they held on
an overloaded host of 1,000 nodes.

Real runs showed a driver seeing a node's death before the controller did. It asked for a new generation and
was put back on the dead node, wasting generations. Now a reservation sends each chosen node its `Assign` as
a call, and the gang starts only when all have answered. Waiting for their next heartbeats instead would have
added up to 0.5 s to each restart.

## An old or empty disk

Terms and revisions cannot show that a disk is old: it overtakes them by being restarted or written to.
So `staleness.py` compares contents. Nodes are told only what is durable, so a node that knows a higher
incarnation, attempt or generation, a job or run id not yet given out, or a noted checkpoint newer than the
record, is proof. For that to hold, no id is given out and nothing is pruned until all nodes but one have
reported. An acknowledged commit is noted on two, so one of them has spoken by then. Nodes that stay silent
are recorded as `unheard`, not `dead`, or a second restart would stop waiting for them.

The verdict is durable, and the controller then serves nothing. Catching up from the nodes was considered and
not built: they hold bundles but not names, terms or counters, and an empty disk cannot know how many nodes
to wait for.

The limit: nodes that the old disk believes dead are waited for only 3 s, and nodes that it never knew not at
all. Otherwise two machines that are gone for good would block every restart. If both holders of a newer
checkpoint are among those and late, the controller finds out only when one of them registers. [Old records](old-records.md) has
the later work that narrowed this limit.

## Fewer than two machines

A cluster with one node keeps one copy, and `saved_on` shows it. A dead node still counts towards two: the
survivor of a pair gets its commits refused, and a gang waits, visibly and for 5 minutes at most, for the
other to return or be removed. Recording a one-copy checkpoint would give up a two-copy one for it. The first
version also aborted the generation on such a commit, which restarted a gang when a holder that ran no member
died. Now it only refuses.
