# The C library's generator began again after a restart

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Native code called `rand` once in each epoch. After a restart or a drain it drew the first numbers again, with exit code 0. If it drew in each step, the check of repeated steps ended the run.

**Cause.** No checkpoint held that generator.

**Fix.** glibc's `initstate` gives the address of the present state, so it is saved with the process's other settings if the loop has changed it. That costs two calls for each snapshot. After a resume with other workers each rank keeps set-up's own seed, since all would otherwise draw rank 0's numbers.

**What is left.** Numba's generators, `drand48` and another C library's `rand` were not tried. Other native state [cannot be seen](hidden-state-that-matters-later.md).

**Test.** `test_the_generator_of_the_c_library_comes_back` and the one below it.
