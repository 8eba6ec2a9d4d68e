# A closed file was refused while the program's process pool lived

**Found by** an independent check of the latest fixes (a model).

**How it showed.** A submitted program started a pool inside `with open(...)`, closed its CSV file, and was told that `dl-program` had it open.

**Cause.** The pool's forks inherit the descriptor. Since [another job's program counts as a writer](half-written-file-is-read.md), so did they, which have the same name.

**Fix.** At each fork, a submitted program notes the files that it has open for writing. Those count as its own for as long as a child has them. It costs a listing of the descriptors for each fork. A fork that goes on writing to such a file is not noticed, as the program itself is not.

Sparing all forks would be shorter, but would read the half of a file that a fork has opened itself. `/proc` does not say who opened a descriptor.

The first version spared any child. A second check (a model) then read one of three rows of a file that a command was writing, since `preexec_fn` runs the hook too. A child that has called `exec` is now a writer (`test_a_command_that_has_inherited_the_file_is_its_writer`).

**Still open.** A program that is not submitted is refused as before. Its hook would have to come with `import drumline`, and so run in each fork of a node or a gang's member too. There was no time to show that this is safe.

**Test.** `test_a_submitted_programs_fork_counts_only_for_the_files_that_it_opened`. `test_so_does_any_programs_fork` is an expected failure.
