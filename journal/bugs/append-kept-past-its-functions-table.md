# A restart kept an append although the table that its function read was written anew

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program staged its inbox, and appended scores whose function read the staged table. A file came, and the restart staged it and kept the old scores.

**Cause.** After a restart, an append was kept without a look at what its functions had used.

**Fix.** It is refused if this attempt has given other rows to a local table that they read. Any changed file would be too much: a model that is saved below the append changes too, and the append is then right as it is.

**Still open.** Another kind of file that the program makes anew above the append. One that holds a time differs at each start, so to refuse it would stop sound restarts. It was not built.

**Test.** `test_an_append_is_kept_only_with_the_table_that_its_function_read`. `test_or_with_the_file` is expected to fail.
