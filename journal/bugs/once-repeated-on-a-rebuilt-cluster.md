# `dl.once` runs again on a rebuilt cluster

**Found by** a review (a model). A keyed job that had billed and then failed billed again.

**Cause.** The result is only in the job's log, and the backup has no part of an unfinished job.

**A fix that was taken out.** Commit 9a85a7dc copied the results of those calls that had not trained or written. An independent check (a model) ran three programs on a rebuilt cluster, all of which 0.5.0 got right:

| Program | Result |
|---|---|
| One `once` clears a table, and the next adds a folder to it | Only the second ran again: 6 rows for 3, with exit code 0 |
| A write, and then a `once` that adds a file to that table with Polars | Only the write was made again: 1 row for 3, with exit code 0 |
| A write to a folder named by `dl.once("id", uuid.uuid4)` | Refused for good, since the folder had files |

A part of a log is a state that the job was never in, and nothing tells a call that bills from one that clears. The results also lay unencrypted in the backup.

Dropping the copied results as soon as the job logs any other call would be sound, but would leave almost no job that gains. Refusing the key on a rebuilt cluster would stop ordinary programs.
The fix is to copy the whole log, sealed under the token, with the job's nonce and the links from its calls to runs. [That was done later](requeue-repeated-finished-work.md).

**Tests.** `test_an_unfinished_key_on_a_new_cluster_does_not_mix_old_stages_with_new`, and `test_once_is_not_repeated_by_an_unfinished_key_on_a_new_cluster`.
