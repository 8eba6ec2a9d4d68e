# New input was said to be an earlier run's result

**Found by** two independent checks of restarts (a model).

**How it showed.** A training function read a folder. A file arrived after the run's end, and the program started again. The new run was refused because "an earlier run of this call has replaced" that file, with the advice to remove it. To obey would have deleted input that was never loaded.

**Cause.** A file that comes where a run had looked, between its end and the program's, may be the model that the program saved. Only its time is known, and the message stated the doubt as a fact.

**Fix.** The message says what is known, and gives the way on for each case. New input is to be kept.

**Still open.** The refusal itself. The program's native code and its children write unseen, so nothing says who made the file. To let the run read it would bring back [training on its own result](retry-trains-on-its-own-result.md). There was no time to try a watch of the program's writes.

**Test.** `test_new_input_is_not_said_to_be_a_runs_result`. `test_nor_is_it_refused` is an expected failure.
