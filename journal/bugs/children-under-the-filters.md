# Two kinds of child process fail under the seccomp filters

**Found by** a review of the manual (a model), which admitted them. Both are loud, and both are open.

| How it shows | Cause | Not tried, for want of time |
|---|---|---|
| Under Yama, a static child is killed when it sets a signal's handler | The watcher cannot add `SA_RESTART` in its memory. Left running, [its opens could fail in silence](watch-made-calls-fail-under-a-signal.md) | Letting it run, and distrusting its work |
| `setsid` fails in a child that an earlier task left running | A process has one supervisor. Nobody answers the first filter once its worker has taken the watch's | A new worker for watched calls |

**Tests.** `test_a_static_child_that_sets_a_handler_runs_under_yama` and `test_a_child_that_a_worker_started_earlier_can_begin_a_session[watched]` are expected failures.
