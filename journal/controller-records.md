# Records on etcd: who leads, and who may vote

Code: `src/drumline/control/records/`. etcd's behaviour below was read in its source at v3.4.23, the version that
Debian 12 ships. Times are from one 32-core host that was running other tests.

## A disk that has forgotten

Raft is safe only if a member remembers what it acknowledged. To see what happens otherwise: back up c1, kill c2,
write on, kill c0 and c1, restore c1, start c1 and c2 as plain etcd, and c0 four seconds later.
**45 writes had been acknowledged, and the cluster served the 24th.** All three members kept running. c1 voted for
the lagging c2, and c0's longer log was overwritten.

How can a member tell that its disk is old? These were weighed by reasoning, not built:

| Option | Why not |
|---|---|
| Let etcd notice | It panics only when a live leader's heartbeat names a commit past its log. A new leader resets every member's progress to 0, so after any election it starts cleanly |
| Count starts, and have the others remember the count | Misses a snapshot taken since the last start |
| Compare indexes with the others | An old disk looks just like one that was down for a while |

So it does not try. **Every member that stops is treated as having forgotten.** It [keeps its seat](bugs/restarted-controller-cannot-vote.md) only if both others show
that they hold every write. Otherwise, if they have a quorum, it has
itself removed, drops its files only then, joins as a learner, and is promoted. That takes 0.8 to 1.1 s. etcd's own test for promotion is weak (90% of the leader's index),
but a learner's client port opens only once it has applied its own announcement, and we wait for that.
`--strict-reconfig-check` is off, since it refuses a learner for 5 s after any reconnection.

## When nobody has a quorum

After a power cut there is nobody to do the removing.

- `--force-new-cluster` on the best member was the first idea, and was dropped untried. It discards entries past the
  member's own commit index, and a follower learns of a commit only after the client has.
- Chosen: the controllers tell each other how far their logs reach, and **start a bare majority, the longest log
  first.** With two of three running, a leader needs both votes, so Raft can only elect the longer log. If at most one
  disk has forgotten, that log has every acknowledged write. The third then joins as a learner.

etcd keeps its client port shut until it has a quorum, so it cannot be asked for its last index. `wal.py` reads it
from the log file. That is our one dependence on etcd's file format. It checks no checksums: a torn last record can
make a log look one write longer, and that write was never acknowledged by that member.

Replacing a member leaves two voters for a second. If one of those loses its disk just then, the survivor has
everything and no quorum. The empty member then starts under its old identity. It does vote without a memory, but the
only candidate is the longest log of all three.

## Two present, one absent

Here safety and progress really conflict. If the absent member and a present one alone held a write, and the present
one has forgotten it, then the two that are left look just like two honest members. Always waiting for all three is
safe, but with one machine destroyed, any restart of another would stop the cluster.

We go on after 10 s, only if both have *sealed* files. A member is sealed when it first catches up, by noting a marker
file's inode and change time, which no copy can reproduce. That catches an empty disk and a restored backup. It does not
catch a block-level snapshot. That case needs a rollback and an absent member together, and what is left for it is the
controller's comparison of its records with what the nodes have noted.

## Election without leases

The usual recipe is a key under an etcd lease. Two things in `lease/lessor.go` spoke against it: the expiry queue is
ordered by wall-clock time, and every lease is renewed in full when Raft elects a new leader. A lost machine often holds
both leaders, so failover would be an election and then a whole lease. Heartbeats written to etcd would avoid that, at the
price of syncing three disks several times a second for ever.

The controllers already report to each other, so those reports decide the timing: take over when the leader refuses
connections or has been silent for 2.5 s. Silence is counted in the listener's own rounds, so its own pause counts for
nothing. Raft's leader goes first, or two controllers that cannot hear each other would take turns.

Safety is separate. One key, the head, holds the leader, the term and a count of writes. Every write replaces it, on
condition that it is unchanged. That also settles a write whose answer was lost: it is sent again, only one copy can
find the old head, and the others read its result. A timeout therefore costs no term.

| Measured, 5 runs each | |
|---|---|
| Next write after the leader is killed | 2.35 to 2.44 s |
| After it is paused | 2.79 to 2.87 s |
| After all three restart | 3.9 to 5.1 s |

A write of 1 KB, over 1,000 writes: SQLite took 0.5 ms at the median and 4.5 ms at p99, and etcd 5.5 ms and 16 ms, with
all three controllers in one Python process.

## A leader whose disk hangs

A leader that could write nothing has kept its term for over 50 s. Its process answers the other controllers, so they do
not take over, and it steps down only when a call to etcd fails. A disk that answers now and then lets each call succeed just in time.

| Option | Verdict |
|---|---|
| Give up on writes sooner | It would also end sound terms on a disk that is merely slow, which [was a bug once](dependencies.md#etcd) |
| End the term, and leave the member running | If that member leads Raft, the next leader's writes still go through it, and Raft's leader is the first to campaign |
| **Probe the disk, then end the term and kill the member** | Chosen. The member comes back by the usual rejoin |

Each controller syncs one byte every half second, on a thread. Waits add up and are worked off at half that speed, and 3 s of them
count as a hang, so a disk that stutters counts too. A controller gives way only while both others report a voting
member and a prompt disk. Otherwise three members on one slow disk would all leave.

Time until another controller writes, with the leader's ext4 frozen by `fsfreeze`. All twelve runs were made at once, on a busy host.

| Disk | 0.2.0 | Now |
|---|---|---|
| Frozen | 7.9, 7.9 and 8.0 s | 3.6, 3.8 and 3.8 s |
| Thawed for a moment every 3 s | 7.9, 8.0 and 13.6 s | 3.5, 4.5 and 4.8 s |

These runs did not reproduce the 50 s. A frozen file system still serves reads, so a disk that hangs on reads too is untested.

## The client, the ports and the space

`etcd3gw` has no learner calls, and its helpers drop the revisions that we need. We use its `post` and its errors, and
write the request bodies. Each controller calls its own member, so failover between endpoints is not needed.

etcd's passwords do not cover the peer port, so both ports use mutual TLS. The authority's key is derived from the token,
so no host needs a second secret, and certificates are valid from 1960 to 9999, so no clock can expire them.

History is compacted every 30 s. Under about 65 writes of 4 KB a second, the database was 35 MB after one minute and 38 MB
after four, when 62 MB had been written. Freed pages are reused, so we do not defragment. The log takes 64 MB a
segment, and etcd can drop old ones only behind a snapshot, so it snapshots every 10,000 entries, not 100,000.

## How it is tested

`tests/control/test_records_etcd.py` kills, pauses, wipes, garbles and rolls back real members while the leader counts
upwards, and checks that no term ever loads less than an earlier one acknowledged. With a planted defect, by which a member
simply restarts from its disk, the rollback test fails that check.
`RECORDS_FAULT_SEEDS=40` runs that many random schedules, in which faults also strike during recoveries. All 40 passed.
Not tested: clock jumps, a real loss of unsynced pages, and damage to etcd's database that still lets it start.

## Times to start, and to change the leader

These were measured on 0.4.0 or earlier, on one 32-core host that was running other tests, with etcd 3.4.23 on loopback.

| What | Time |
|---|---|
| `drumline up --nodes 8` | 0.7 to 0.8 s |
| The same with `--controllers 3` | 1.9 to 3.6 s |
| The next write to the records, after the leader of three is killed | 2.4 s |
| The same, after it is paused | 2.8 s |
| A restarted controller votes again | 0.8 to 1.1 s |
| The first write, after all three restart | 3.9 to 5.1 s |
