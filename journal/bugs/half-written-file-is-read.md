# A half-written file, or a table's dead file, is read

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A text file that its writer still had open was read as far as it went. So were the dead files of a table whose
log lay elsewhere.

**Cause.** A file that ends at a line end has the bytes of a whole one, and a dead file those of a live one.

**Fix.** Before it reads a local text file, an executor asks the kernel for a lease, which is refused while the file has a writer. NFS may refuse
any lease, so the writer must also show in `/proc`. The error names it, and `open_files="read"` lifts it. A writer that has added bytes since the listing was refused before.

- The check comes at the read and not at the listing. So a file that is arriving stops neither a resumed run that does not use it, nor a query that skips its partition.
- The program and the workers do not count as writers. A flushed `NamedTemporaryFile` or an actor's log is whole, and the program decides when it is read. Another job's submitted program was spared too, until an independent check (a model) showed it.

It costs one more `open` for each file. Where leases are refused, each task also looks through `/proc`. An idle log that a server keeps open now needs the option.

**Later.** Sparing the program let a subshell or an idle pool hide a real writer, since an inherited descriptor looks the same in both. Now every writer counts, and on a local disk so does a refused lease with no writer in `/proc`.

**Still open.** The kernel does not tell a reader of a writer on another host, nor of another user's on a file that the reader does not own, and a writer that died has closed its half.
Waiting for a file to stop growing would only be a guess at the writer's pace. A table's log may lie anywhere.

**Test.** `tests/data/test_open_writers.py`. The test of a log that lies elsewhere, in `tests/data/test_unnoticed_damage.py`, is an expected failure.
