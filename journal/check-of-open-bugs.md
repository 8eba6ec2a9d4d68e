# The arguments for open bugs, checked

A case is a limit only if no system could notice it. An independent check (a model) read the arguments in [`bugs/`](bugs).

It agreed on a machine that computes wrongly, a text file that is valid in another reading, a changed bit without checksums, a rollback
whose witnesses are away, two controllers lost together, a node's old id, a column of semicolons, and pandas' null partition.

These it judged to be bugs with a fix left to try, so they are known issues:

| Case | Not yet tried |
|---|---|
| A half-written file | Looking for a writer that has it open on the same host |
| A lost partition | Explicit drops, or a read that goes by the receipt's count |
| S3's late copy, for other libraries | A folder for each version, or a multipart copy |
| A table of 0.5.0 that lacks a file | Its names count the whole write |
| A young child without seccomp | The argument covers only such kernels |
| Input that is sorted by label | A true shuffle |
| A hung task under `step_timeout` | Counting that wait where the user asks for it |
| [Five restarts with two readings](bugs/restart-bugs-with-two-readings.md) | Refusing them. That file says which are refused now |

Five of these have been tried since: [a half-written file](bugs/half-written-file-is-read.md), [a lost partition](bugs/lost-folder-looks-dropped.md), [the late copy](bugs/late-s3-copy.md),
[a table of 0.5.0](bugs/old-partitioned-table-lacks-a-file.md) and [sorted labels](bugs/many-sorted-labels-are-badly-mixed.md).

It also found four tests weaker than before. `test_node_memory` lost its shuffle, the split in `test_node_health` skips the way from a failed
read to the shunning, one case of `test_repeats` no longer reaches the check that it names, and two cases of `test_stages` lost their `dl.once`.
`test_two_gangs_under_resets` got its `max_restarts` only after it had failed, and `test_nights` then began to accept a missing input.
