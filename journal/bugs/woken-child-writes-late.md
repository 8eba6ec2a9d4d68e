# A replaced process's child woke and wrote

**Found by** a reading of the wardens' limits (a model).

**How it showed.** A member or submitted program had a child process save its file, and the machine was paused. The kernel ended the parent, and its successor saved. The child was still there, free to write from the machine's waking until its node had killed it.

**Cause.** The [warden](../wardens.md) held a lifeline only of the processes that the node had started.

**Fix.** Twice a second a thread of the warden looks up their descendants, and gives each a lifeline. A search takes 16 µs for each thread of those processes. It uses at most half of the warden's files, so with a limit of 1,024 it guards 256.
Killing a process group was rejected, since workers share their node's, by which operators and service managers stop a node. A cgroup or a namespace for each worker needs rights that a node may not have.

**Later.** A child that began after the last search was not guarded. It now [gets a signal to its group, and cannot leave that untied](../wardens.md#a-child-that-leaves-the-group).

**Test.** `test_a_child_process_has_ended_before_its_successor_runs` in `tests/faults/scenarios/test_woken_writers.py`, the tests of new children beside it, and `tests/node/test_offspring.py`.

**Open without seccomp.** Nothing else lets a process without special rights hold a child's `setsid`, so only the search finds it there. A faster search would narrow the gap and not close it. The last test of `test_woken_writers.py` is its expected failure.
