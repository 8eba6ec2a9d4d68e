# A named write recorded a false loss in a table of 0.7.0 on S3

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** After one day was written again with fewer cities, the first write with `partitions=` stopped every query.

**Cause.** A rule for S3 tested for the scheme, which a writer's paths lack.

**Fix.** The writer says which kind of store it has.

**Test.** `test_a_writer_knows_that_s3_keeps_no_folder_of_an_emptied_partition` in `tests/data/test_partitions.py`.
