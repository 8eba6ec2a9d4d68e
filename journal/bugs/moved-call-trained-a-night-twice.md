# A retry that added `dl.once`, or a thread's restart, trained a night twice

**Found by** a tester of the operator's tools (a model). Release 0.6.0 has it too.

**How it showed.** A program loaded a model, trained, saved over the file and failed. Its retry was refused, with the advice to use
`dl.once`. The retry that followed it trained on its own result, with exit code 0. So did one that moved the call into a function or a
loop, or renamed the run, and an unedited restart if a thread made the call.

**Cause.** The checks for a run's own result looked only at the run in the call's very place, under the same keys, in the main thread.

**Fix.** In a retry, a call in whose place there was no run is also checked against each finished run that an edit may have moved there:
one with its code or name and its paths, whose expressions are still running or have gone from the script. A thread's call is refused
if it holds other weights than a finished run that it is like, and the program has read a file that changed after that run. The
refusals now say what to do for this retry, and what for later jobs.

**Cost.** A retry that takes a finished stage out, and trains the same function on the same paths from that stage's file, looks like a
moved call and needs a new key. So does a sweep in threads that has no name for each run, holds other arrays in each, and skips by a
file of marks.

**Still open.** See [the cases that nothing watches](unwatched-load-trains-a-night-twice.md).

**Test.** `tests/training/test_nights_twice.py`.
