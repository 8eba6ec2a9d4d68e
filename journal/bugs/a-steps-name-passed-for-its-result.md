# A step's name passed for its result

**Found by** an independent check of steps (a model).

**How it showed.** A step that forgot the parameter `is_good`, and tested `if is_good:`, promoted a rejected model with exit code 0. A step with the parameter `is_good=True` did too.

**Cause.** The name was bound to a function that refused only calls, and a function is true. A parameter with a default was never given a result.

**Fix.** The name refuses to be pickled or tested, so the program fails before its first step. A default for a result's name is refused, since `day=day` may mean either.

**Test.** `test_a_mistake_in_the_program_runs_no_step` in `tests/steps/test_results.py`.

The check for a loop's variable also missed one that only a helper function read, so each round loaded the last day. It now follows the script's functions.
