# A run was kept, or went on, without the rows that it had appended

**Found by** an independent check of recorded histories (a model), in four forms.

| How it showed | Cause |
|---|---|
| A retry wrote a table anew, and the unfinished run below went on from its checkpoint. Its earlier appends were gone, with exit code 0 | Nothing asked whether a run's writes still stood |
| On S3, a restart did the same to a finished run | Only local files were looked for |
| A finished run was trained again, or refused for good, because the job had later appended to its table | An append replaces the table's files, so the run's outputs seemed lost |
| That second training overwrote the table, and an unfinished run lost its appends | Both |

**Fix.** The job's record of writes decides. A run is not kept if a write above it has since begun one of its folders anew. An unfinished run does not go on if that undid an append of a saved step: a retry trains it anew, and a restart is refused.
Its overwrites are judged at its end, since most loops repeat them. A file counts as there while its folder has the files of a later write that was made from its rows.

A later overwrite does not count so, because another library may read the table between the two.

**Cost.** Those runs are trained again.

**Tests.** `tests/training/test_runs_tables.py`.
