# An overwrite was made again over somebody's later append

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program overwrote a table, another job appended to it, and the first was restarted. The appended rows were gone, and both jobs ended with 0. A task that ran again did the same to the append of its own program, if that was not submitted.

**Cause.** The write's files were gone, so it was made again, and nothing asked whose rows had taken their place.

**Fix.** A task's write stands if only its own program has written there since. Otherwise the restart is refused, unless the later writes were its children's, which it starts again. A receipt does not say whether the other job kept the rows, and to pass over the write would go on with a stranger's rows in a shared staging folder.

**Still open.** A retry, and a restart that has begun a new run, still write again, since that is how a table is mended. So does a program that skips its child by a mark, which `test_nor_over_the_append_of_a_child_that_a_mark_skips` shows.

**Test.** `test_an_overwrite_is_not_made_again_over_another_jobs_append`, whose retry is an expected failure, and `test_nor_is_a_tasks_over_its_programs_append`.
