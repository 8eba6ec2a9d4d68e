# A partition that was dropped during a commit left the table unreadable

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** A clean-up job deleted an old day while an overwrite put its markers in. The staged rows were deleted, and the markers stayed.

**Cause.** A plan went on only if every old file and marker was still there, though it would only delete them.

**Fix.** A plan goes on while the marker in the table's own folder stands, and no old name has another file. If new rows had entered the dropped folder, the drop counts as made just after the write, and takes the partition's other files too. Each missing file is first asked for by name, since a listing can be short. A folder that loses new rows and keeps its marker for 0.6 s is no drop, and the table stays shut.

Taking the markers out of a plan that cannot go on was weighed, and not built: another process may still be moving its files in. A commit that meets no drop makes no further request.

**Test.** `test_a_partition_is_dropped_at_each_step_of_a_commit` and the next, in `tests/data/test_overlapping_writes.py`.
