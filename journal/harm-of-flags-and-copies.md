# Ending the harm of flags, parted copies and readable secrets

**Problem.** Each recogniser of flags or of shared objects left a tail, which tests marked as expected to fail showed.

| Harm | Chosen | Rejected, on paper |
|---|---|---|
| A library's setting is missing | The checkpoints' table of settings travels with each call, and counts in a retry's digest. Reading it takes 5 microseconds a call with NumPy and `decimal`, on a loaded machine | Resetting them for each task would undo a worker's own listed set-up. Sending defaults as values would import PyTorch everywhere |
| A connection is `None` | `None` only if some function looks at the name and then assigns it. Otherwise a stand-in that raises | Always raising breaks `if db is None` |
| An object lies in a large variable, a closure, a set or a native container | The worker borrows it, by keys or by its pickle's digest. A second pickle with copies serves a worker that cannot find it | Refusing at the call hits programs that only read |
| Memory cannot stay shared | The copies are compared when the call ends | Tensors and frames cannot be read-only |
| A secret is a key, short or deep | Every text of set-up is sealed, keys too | Sealing the whole record: a cluster without its token could resume nothing |

**Wrong guesses.** Counting equal lists in a set's order found another member's list, so the outermost hidden object is the one that is named. A function's key must cover its second pickle too, or workers keep a stale copy.

**Empty variables.** One behind an unknown flag looks like a cache that is yet to be filled, until the call ends without filling it. So that call is refused. `None` cannot report a read, so the variable's key in its namespace becomes a subclass of `str` that does. Rejected on paper: judging by the names in code refuses paths that never run, and tracing slows every call.

**Open.** Entries, attributes, cells, aliases and the script's listed names have no such key, and a partly filled value is not empty.
