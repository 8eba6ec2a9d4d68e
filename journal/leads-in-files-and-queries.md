# The leads that were left in files and queries

Four independent checks of 0.6.0 (models) listed what they had no time for. These have been tried.

| Lead | Result |
|---|---|
| Mixtures under SeaweedFS's short pages | [A bug](bugs/seaweedfs-listing-ended-early.md), fixed |
| Jobs that ended well after their input was deleted and their program lost | A run with a checkpoint is refused (`test_deleted_input.py`). An unfinished write, or a run that has saved nothing, begins again on the files that are there, as a job submitted then would. It mixes nothing. A refusal would also fall on input that was compacted or mended meanwhile |
| A function that fills one array again | [A bug](bugs/reused-array-changed-earlier-rows.md), fixed |
| A folder on S3 that is named like a glob | [A bug](bugs/s3-folder-read-as-a-glob.md), fixed |
| A key or an encoder's column that is named like a pattern | `Scaler` fitted `^k$` on the column `k`, and the others failed obscurely. All are now refused by name |
| An overwrite deletes Parquet files in Spark's `_temporary` | It does, like all others in the folder, as the manual says |
| Quotes that a backslash escapes | Refused, at the right line |
| `Scaler` on values near 1e-170, or on neighbours of 2⁶⁰ | Taken for constants, since a Float64 holds neither their squares nor their differences |
| A filter that tells −0.0 from 0.0, after `unique` or `group_by` | First taken for lazy Polars' own answer. A later check showed that it split the group of zero, which is a bug |
| URLs with `//`, `.` or `..` on SeaweedFS | [A bug](bugs/url-with-two-slashes.md), fixed |
| UniForm's bounds | [A bug](bugs/iceberg-bound-cut-to-milliseconds.md), fixed |
| A CSV and an NDJSON file, in 125 forms in which people save such files | No value was misread, and each refusal names its line or cause. Dates with the month first or by name stay text, and a spreadsheet's day numbers stay numbers |
| `MergeMaps` with an estimate of over 1 TB, and a key with 2.4 of 3 million rows | Equal to Polars, with nodes killed, but for the rounding of means of times, and a correlation of texts |
| Keys that expire, or a right that goes, during an overwrite on S3 | In 72 cases the table had the old rows or the new ones, as the error said, and the next write worked |

Not tried: Iceberg tables from Spark, network file systems, and loss of power.
