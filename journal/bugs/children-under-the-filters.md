# Two kinds of child process fail under the seccomp filters

**Found by** a review of the manual (a model), which admitted them. Both are loud, and both are open. Each fix that worked made a silent bug of it.

## Under Yama, a static child is killed when it sets a signal's handler

**Cause.** The watcher cannot add `SA_RESTART` in its memory, so [its opens could fail in silence](watch-made-calls-fail-under-a-signal.md).

The test's kernel did not have Yama switched on, so the supervisor was made to leave the child's memory alone. The child opened one file 20,000 times, with an alarm every 10 ms, on a loaded host.

| Tried | Opens that failed |
|---|---|
| Today's way without Yama | 0 |
| Let it run, and distrust its work | 82. Distrust makes a retry repeat that work, but the first try already has the wrong result |
| The same with the kernel's `WAIT_KILLABLE_RECV` | 51 |

`PR_SET_PTRACER` before each `exec` might let the watcher in, though not after `posix_spawn` or in the child's own forks. It was not built, since it could not be tested without Yama.

## `setsid` fails in a child that an earlier task left running

**Cause.** A process has one supervisor. Nobody answers the first filter once its worker has taken the watch's.

| Tried | Result |
|---|---|
| The warden keeps its listener | The kernel refuses the watch with `EBUSY`, so a retry would miss the task's files |
| The first filter passes a marked call, which the library would make after `ENOSYS` | `setsid` worked, but the new group had no tie. The child went on running after its warden's end, which is [the late write](woken-child-writes-late.md) again |

A new worker for watched calls was judged on paper only. An actor cannot have one, and the end of a task's old worker would kill the very child that is to be kept.

**Tests.** `test_a_static_child_that_sets_a_handler_runs_under_yama` and `test_a_child_that_a_worker_started_earlier_can_begin_a_session[watched]` are expected failures.
