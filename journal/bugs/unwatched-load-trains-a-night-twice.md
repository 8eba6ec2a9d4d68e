# A night is trained twice if nothing sees the model being loaded (open)

**Found by** a tester of the operator's tools (a model), and while mending [a moved call](moved-call-trained-a-night-twice.md).
Release 0.6.0 has it too.

**How it shows.** A task loads a model, trains and saves over the file. After a restart it does so again, with exit code 0. So does a
thread, or a retry that has moved the call, if native code loads the file. A thread is also missed if its model is only plain numbers
in variables, or if a retry has edited its function's code.

**Cause.** Nothing watches what a task reads, nor what native code reads in the program. A task's run is always trained again.

**Why it is open.** There was no time for a fix, and none was built. A task's call is noted only as one digest, so refusing each that
differs would also refuse a function that holds a time, and would miss one that loads the file itself. A fix needs a watch on tasks'
files. For native code, other weights alone would have to do, which refuses every sweep in threads and every edit of a model.

**Test.** The expected failures in `tests/training/test_nights_twice.py`.
