# The code, read against what it relies on

Each assumption about etcd, Polars, S3, the file system and TCP was compared with that system's source or documents,
or tried on it. The mismatches come first in each part. All are fixed unless it says otherwise.

## etcd

Read at v3.4.23, which Debian 12 ships, and at v3.4.16, the newest on conda-forge. Only the first had ever been run.

**Over 4 MiB of records could never be loaded on 3.4.16.** Its JSON gateway is a gRPC client with the default limit on
answers; 3.4.23 raises it (`registerGateway` in `embed/serve.go`). The first run on 3.4.16 failed with "received message
larger than max (6305970 vs. 4194304)". Every new leader would have stepped down, for ever. A range has a limit in keys
but none in bytes, and a record may take 1 MiB, so a safe fixed page would be three keys. Pages now start at 1,024 keys and
shrink fourfold on that error. They need no common revision, since the head is compared afterwards.

**A timeout was treated as if it withdrew the write.** `processInternalRaftRequestOnce` only stops waiting: the entry is
still replicated and synced, even if its comparison then fails. On a loaded host a 1 MiB write took over 1.5 s, so each
attempt was dropped just before its answer and added another megabyte, until the term ended at 5 s.

| Option | |
|---|---|
| A timeout that grows with the size | It guesses a speed. A small write on a disk that syncs in 2 s still never succeeds |
| One long timeout | A proposal that was forwarded to a dead Raft leader is lost in silence, and etcd says so only after 7 s (`ReqTimeout`). Failover takes 2.4 s now |
| Chosen: abandon no attempt, and add another after 1.5 s and 4.5 s | The first answer wins. The head makes copies harmless |

**The quota could stop a cluster for good.** Past 2 GiB etcd raises a replicated alarm, and `applierV3Capped` refuses every
put until an operator disarms it. Nothing here would. History is kept for up to a minute, so it would take tens of
megabytes of writes a second, and it was not provoked.
The quota is off (`quota.go`: a negative value), and the disk is the limit, as with SQLite.

| Assumption | Found |
|---|---|
| A write fits | 100 keys, the head and one read, of 128 operations; 1 MiB of 1.5 MiB. A test writes the largest |
| Leases | None are used. [Why](controller-records.md#election-without-leases) |
| Compaction harms no read | No request names a past revision, and nothing watches. `mod_revision` outlasts compaction |
| A read proves a quorum | Yes, by ReadIndex. 3.4.16 does not repeat a lost ReadIndex, so a member's reads may stall for 7 s after an election. That can cost a term, not a write. Left as it is |
| A change of members may be repeated after a timeout | A removal names an id, and each attempt reads the list anew and removes a seat that an earlier one added |
| The data loss in clusters of one member, fixed after 3.4.16 | Out of reach. Only a stopped member asks to be removed, and of two voters the other alone has no quorum |
| The log's layout | A new segment begins with a checksum, the metadata and the state (`cut` in `wal/wal.go`), as `wal.py` expects |

With these changes, the 32 tests of the records pass on 3.4.16, and so do those that restart three real controllers. One of
the latter first failed, with the system in the right. It paused a controller so that its log would lag, but a stopped
process's kernel goes on receiving, and the member woke to find the newest commit in its socket. The test now cuts it off first.
On 3.5.16, from Debian 13, the 99 tests in the files that use etcd passed unchanged, and a cluster that 3.4.23 had written
resumed its run. 3.6 has not been run. etcd exits on a flag that it does not know, and later versions rename or drop some of ours, so
the flags now follow `etcd --version`. Neither Debian 12 nor conda-forge had 3.6 or 3.7, so only stand-ins test that.

## Polars 2.2

**Its JSON has no infinity or NaN.** All three are written as `null`, which it cannot read back. The splitting of aggregates
allowed for that, and two other users did not. The row-wise check refused `fill_null(inf)` as needing "rows beyond its
own block". Plans that differed only in such a number had one fingerprint, so a resume did not notice.

**Its hashes hold only within one version** (`Series.hash`), and the shuffle uses them for keys that are not integers. A
node that joined after the program had connected was never compared, and nor was any node of a submitted job. Equal keys
could then have gone to different buckets: a wrong join, with no error. Failing the job would let one stale host end every
run, so the controller keeps the node out while the job runs. A submitted job takes its versions from its node, so it binds
only while some node has them, and survives an upgrade of them all.

| Assumption | Tried |
|---|---|
| What the check accepts gives the same rows block by block | Every method of `Expr` and its namespaces, on 11 types with 18 sets of arguments: 1,699 were accepted and ran. All agreed, but for one that selects no column |
| A split aggregate equals the whole one | 544 aggregates over 12 types, with nulls, NaN, infinities, filters and ties. All agreed |
| Keys that Polars joins hash alike | Every pair of 84 types. Polars joins 20 of the pairs, and those agree. So do both zeros, and NaNs of any payload |

## S3, through Arrow

Read in `cpp/src/arrow/filesystem/s3fs.cc`. [botocore has since replaced this client](folders-and-s3.md).

**`AWS_ENDPOINT_URL_S3` did not travel with the job.** Arrow knows it, as the more specific of the two variables. With only
that one set, executors had no endpoint, and the default is Amazon's.

| Assumption | Found |
|---|---|
| A listing is complete | Arrow follows continuation tokens. A test lists 1,050 objects |
| A file is moved atomically | No: a copy and then a deletion. `write_parquet` does not need it to be, since its marker covers the moves |
| Ranged reads see one version | No: Arrow sends no `If-Match`. We compare size and time after the read. Times are whole seconds, so a replacement of the same size within the listed second goes unseen. Arrow's listing has no ETag, so this stays |

## fsync and rename

**New folders were not synced into their parents.** etcd syncs the folder that holds its log (`Create` in `wal/wal.go`), and
SQLite the one that holds its journal (`unixSync`), but neither goes higher. The launcher made the controllers' and nodes'
folders with a plain `mkdir`, after which a node saw no need to sync its own. The same went for `write_parquet`'s folder, the name of
an exported checkpoint, and a member's seal. ext4 commits its journal in order, so cutting its power would show none of this.
`tests/test_durable.py` checks POSIX's rule instead. The three copies of this logic are now `durable.py`.

| Assumption | Found |
|---|---|
| A failed `fsync` is never repeated | Linux marks the pages clean, so a second one would lie. The vault drops the draft, and SQLite's term ends |
| An `fsync` on a new descriptor reports an earlier failed write | Since Linux 4.17 (`errseq_sample`), while the inode stays cached. The vault and `write_parquet` rely on that, for the moments between writing and syncing |
| A part that a bundle shares is already durable | It got its name only after its `fsync`, and each bundle syncs the folder again |
| A commit in SQLite survives a power loss | Yes, with WAL and `synchronous = FULL` |

## TCP

| Assumption | Found |
|---|---|
| `tcp_info` has retransmissions at byte 2, probes at 3, the time since the last ACK at 56 and the least round trip at 148 | Yes, by `linux/tcp.h` |
| Keepalive finds a machine that lost power | Only on an idle connection: `tcp_keepalive_timer` does nothing while data is unacknowledged. Collectives count retransmissions themselves, store reads have a silence limit, and the rest hear of the death from the controller |
| A send may be partial | Every loop resumes. The bare `send` calls carry a greeting on a new connection, or a small message to the node's own child |

## The caveats

Each warning and limit in the documents was reread for a wrong result under default settings. Besides the versions:

**Workers had their own `sys.argv`.** A test had met this, and had been changed to read its arguments in the program. But a
module that parses its options as it is imported is imported again on each worker, where it would take its defaults in silence.
Workers now get the program's arguments. Environment variables still do not travel, since they hold secrets.

What remains, because no default can mend it: state that `fn` does not track, an input file that changes but keeps its
size and time, processors that round differently, and libraries that the program has not imported when it connects.
Traffic between hosts is not encrypted, and that includes S3 keys. Nothing listens beyond loopback unless told to.
