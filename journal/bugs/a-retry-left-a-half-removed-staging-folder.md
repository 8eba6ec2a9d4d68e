# A retry left a half-removed staging folder

**Found by** CI, in `test_a_write_that_was_cancelled_is_made_by_the_retry`.

**How it showed.** The retry ended with 0 and the rows were right, but Polars refused the table's folder, which still had a file in `.drumline-staging-…`.

**Cause.** By the files' times, a second attempt of the test's sleeping task had let the write commit, and the cancel then hit it as it removed that folder. The retry found the receipt. It ends only stagings that are open, and this one no longer was.

**Fix.** A retry that finds its receipt also removes its own staging folders. The test now holds every attempt of its task, so that it cancels an unmade write each time.

**Test.** `test_a_write_that_is_lost_as_it_tidies_up_leaves_nothing_for_polars_to_read`.
