# Names in `__per_process__` must be saved

**How it showed.** A gang copied its ranks again, to see whether a listed list of timings differed every time.

**The wrong fix.** 49668a92 left listed names out of checkpoints and copies. A resume then lost a listed counter, and gave another result than an uninterrupted run.

**Fix.** They are saved and compared again. The benchmark keeps its step times on the main thread's object, which no variable holds. A loop that changes a listed variable of a module or the script must now [say that it is to be restored](../declared-variables.md).

**Tests.** `test_a_variable_that_is_listed_per_process_is_saved_too`, and those named `test_a_resume_keeps` in `test_settings_and_state.py`.
