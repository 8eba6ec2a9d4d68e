# A reader of one partition saw old and new rows together

**Found by** an independent check of the file connectors (a model).

**How it showed.** During a commit, or after a kill in it, `out/day=0` gave 200 rows for 100, and `out/*/*.parquet` 31,500 for 30,000.

**Cause.** There was one marker, in the top folder.

**Fix.** Each folder that a commit changes gets a marker before any file moves, and Drumline's readers also look above a partition. That costs one
more small file for each partition: four requests on S3.

**Test.** `tests/data/test_commits.py`: `test_a_writer_stops_at_each_step`, and
`test_a_folder_that_0_4_0_left_half_written_is_refused_until_it_is_written_again`.
