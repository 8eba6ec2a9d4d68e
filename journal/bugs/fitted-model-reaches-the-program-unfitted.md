# A model reached the program unfitted

**Found** by an independent check (a model), and kept as two expected failures.

**Seen.** A task or a gang fitted a model into a variable of the script or of its class. The program's `dl.get`, or the run's `values`, gave it unfitted, with exit code 0.

**Cause.** The program's own class sees the program's variables. Only workers and steps refused such a result.

**Fix.** The program refuses it too, and a rank does so as its function returns. Both let pass a class attribute that only constructors name, a new one that no method names, and a class that the call has defined. Those are counts, libraries' marks and whole copies, and 0.8.0 took them. Putting the call's changes into the program's variables was not tried, since two results would overwrite each other.

**Test.** `test_the_program_gets_no_result_that_misses_what_its_task_has_fitted`, `test_a_run_returns_no_value_that_misses_what_its_gang_has_fitted` and `test_the_program_takes_results_that_miss_nothing` in `tests/runtime/test_one_script.py`.
