# Results that together passed a frame hung a task or killed an actor

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A task that took fourteen results of 20 MB never ended. An actor whose batch returned 400 MB exited.

**Cause.** Answers and reports were bounded by count, and not by size.

**Fix.** Both are split by size.

**Test.** `tests/runtime/test_keeping_values.py`: `test_results_that_together_pass_a_frame_are_sent_apart`.
