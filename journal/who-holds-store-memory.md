# Who holds a store's memory

A store must not reuse room that a process can still read or write. It took a closed connection for that process's end, and
[a reset made a gang train on another job's rows](bugs/reset-gave-away-mapped-memory.md).

| Sign of the end | Verdict |
|---|---|
| The process's pidfd | Not built. A pid means nothing in another pid namespace, and it misses forked children |
| A Unix socket or a pipe | Not built. A child that closes its descriptors still has the mapping |
| A lock on the client's own open file of the arena (`F_OFD_SETLK`) | Chosen. A mapping keeps that file open, so the kernel drops the lock with the last mapping, in whichever process |

The kernel gives no notice of a dropped lock. So the node looks at a client whose connection has closed: at once, after 5 ms, and then
ever more seldom, down to four times a second. A client that maps nothing lasts until its connection has closed and its attempt has ended.

## Requests under way

The client chooses a new handle for each try, and releases it if the answer is lost. A release that overtakes its request is remembered.
`Seal` is safe to repeat.

A release is a notice, which a reset can lose. On a new connection the node lists the client's handles, and the client releases those that it
no longer holds. The other way round, with the client listing what it holds, would race with threads that pin meanwhile. An idle
client notices the reset at its next request or release, and a lost release holds its room until then.
