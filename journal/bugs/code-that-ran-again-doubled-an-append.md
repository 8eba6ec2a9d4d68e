# Code that ran again doubled an append

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** After one killed process, 10 rows were 20, with exit code 0. A dataset's function had called a writing task, a repeatable step had run a script with steps, or a module had connected before the guard was set.

**Cause.** The guard was a variable of the environment, which workers got as the session opened, and which `dl.later` did not check.

**Fix.** The reason why code may run again is a field of each call, and a variable for child processes. Every write, run and `dl.later` checks it. It now lasts through a step's exit handlers.

**Test.** `tests/steps/test_running_again.py`.
