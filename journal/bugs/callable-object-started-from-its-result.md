# An edited callable object started from its own result

**Found by** an independent check of earlier fixes (a model).

**How it showed.** The training function was an object that had loaded a file. The program saved the result there and failed. A retry with one more `print` applied the night twice.

**Cause.** An edit of code excused a changed file if no named value differed, and such an object's attributes had no names.

**Fix.** They are named, as those of a method's object were. The retry is refused.

**Test.** `test_an_edited_callable_object_is_refused_the_result_that_the_program_saved`.
