# A sample of the timeline kept a program's refs

**Found by** `test_freed_values_leave_the_stores`, once, on a busy host. The sampler had the same flaw in 0.8.0.

**How it showed.** Exactly the values of a deleted list of refs stayed in the stores for the test's 60 s.

**Cause.** The sampler kept all threads' frames in a variable. They include its own, so that was a cycle, and it held the arguments of whatever call was under way, such as `dl.get(refs)`.
A young cycle is soon collected, but one that has outlasted a search may stay for long. The run that failed was not traced: this was found by reading, and the test below shows it.

**Fix.** The frames are in no variable.

**Test.** `tests/runtime/test_sampled_frames.py`.
