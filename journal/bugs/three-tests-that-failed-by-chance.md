# Three tests failed by chance

**Found by** a whole run of the tests.

**How it showed.** Each failed once in three runs.

**Cause.** In `test_polars_gives_back_what_it_has_freed`, a purge freed too little in 2 of 90 loaded tries, and in none of 180 with jemalloc's timed purges off. So it seems to pass over an arena that one of those is at. In the test of requeues, the job started again in the second in which Slurm had revoked its credential. In the test of an emptied mapped file, the program gave two grounds for a refusal, and timing chose between them.

**Fix.** The first runs in its own process with timed purges off, where nothing but the call frees any memory. A process of its own was not enough. The second waits for the next second, and the third has only one ground. No assertion changed.

**Test.** Those three.
