# A kept result had the old program's classes

**Found by** an independent check of steps (a model).

**How it showed.** After `--redo program`, a kept `Verdict.BAD` was not the program's `Verdict.BAD`, and equal dataclasses differed. The job took the other branch, and exited with 0. In any step, `pickle.dump` of the script's class failed, as did a process pool.

**Cause.** Results held classes by value, and each run of the program makes new ones. A step's `__main__` was empty.

**Fix.** A step's `__main__` loads the script's classes and functions when they are asked for, and results refer to those classes by name.

**Test.** `test_a_kept_result_has_the_classes_of_the_redone_program` and `test_steps_pickle_the_scripts_code_as_the_script_would` in `tests/steps/test_scripts_definitions.py`.
