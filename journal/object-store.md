# The object store: who gives way when it is full

## The problem

A node's arena holds four kinds of bytes: shuffle outputs, values of tasks, feature rows, and the buffers
that trainers and reducers are reading right now. The starting design had producers reserve bytes and wait.
Working through the `rough` size on paper showed how that deadlocks: five members on a 256 MB node each
pin two read-ahead windows, the rows that they wait for need room to be remade, and nothing that could
make room is unpinned. A share of the store kept for recovery only moves the size at which this happens,
since the window is fixed by the epoch plan and may not depend on the store's size.

## Options

These were compared by reasoning, not built side by side.

| Option | Why not, or why |
|---|---|
| Wait until room is freed | Needs a proof that some pin is always released. There is none when pins belong to user code (`dl.get` views). |
| Least recently used, spill in the background | Every epoch scans all rows, so each block would leave just before it is needed. Each new object also costs two copies, into the arena and out again. |
| **Displace only what deserves memory less; otherwise write straight to disk** | No request ever waits for a pin, only for a spill that is already running. The first rows stay resident for good, and later ones cost one copy. |

Backpressure therefore does not live in the store. It lives where the knowledge is: the row service asks
the engine only for the partitions that the gang will soon need. The store waits only when the disk
refuses writes too, and gives `OutOfSpaceError` after 20 s.

## Smaller choices

- **`memfd`, not a file in `/dev/shm`.** It has no name to leak, so `kill -9` leaves nothing behind. Workers
  open it through `/proc/PID/fd`, and check a random label first, since the same path may exist on another host.
- **Workers write with `pwritev`.** A write through the mapping faults once for each 4 KB page in each new
  process, and on a full disk it raises `SIGBUS`. One code path now serves the arena and spill files.
- **No `sendfile`.** The socket would keep references to arena pages after the call returns, and a freed
  extent could be overwritten before a slow reader had copied it.
- **No cache of feature rows on trainers' nodes.** 6 TB of rows cannot fit there, so the uncached path
  has to be fast anyway. With one path, the one-host benchmarks measure the path that matters. This held until
  0.3.0, whose nodes [keep the rows that they will read again](row-traffic.md) while they have room.
- **Pins belong to a connection that views keep alive.** The first draft released all pins in
  `Store.close()`. An array from `dl.get` that outlived its `with dl.connect()` block would then have been
  overwritten silently by the next job. `test_a_view_outlives_deletion_and_its_closed_store` holds this.
- **A restarted node process drops its spill files.** Their names and digests were in its memory, and
  lineage remakes them. A node that was only paused or cut off keeps its objects.
