# A warm start compared only one of a column's codings

**Found by** an independent check (a model), before the release.

**How it showed.** `init_from` took rows with other codes if a tracked vocabulary stood beside files that another had coded, if a table had gained a night with a refitted
vocabulary, if they were one part of a `concat`, or if the reader was older than its files. It refused right programs whose untracked vocabulary was extended, or that did not read the coded column.

**Cause.** Each column had one code, the longest, from the files that the reader had sampled when it was made. Any tracked vocabulary with the column's name excused a difference.

**Fix.** One rule: every coding that may reach the run must be shown to keep the earlier one. The proof is a table in the plan, a tracked vocabulary that begins with both, or a footer
that names what its vocabulary extended. The footers are those of the query's own files.

A digest for each prefix would prove any extension, but takes 4 MB in each footer for a million values. The sizes of earlier vocabularies could go in a vocabulary's state,
but that would change the digest of every half-finished run's function. So the process that fits a vocabulary remembers them.

**Not covered.** An untracked vocabulary inside a `map_batches` function, and a file with other codes that is neither the newest nor among ten from all over the table.

**Test.** `tests/training/test_warm_start_codes.py`.
