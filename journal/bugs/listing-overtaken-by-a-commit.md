# A listing that a commit overtook gave part of a table

**Found by** an independent check of the file connectors, as a lead (a model).

**How it showed.** A reader listed one partition before a first write's commit and the next after it, and so met no marker and half of the files.

**Cause.** A listing takes time, and nothing showed that it lacked files.

**Fix.** A file's name holds the number of files in its write. A listing that has only some of a write's files is made again until two agree. So a
reader of some partitions lists them twice.

**Test.** `tests/data/test_commits.py`: `test_a_listing_that_a_commit_overtakes_is_made_again`.
