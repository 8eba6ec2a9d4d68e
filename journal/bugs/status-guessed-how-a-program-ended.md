# `status` guessed how and when a program had ended

**Found by** an independent check of the dashboard (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `sys.exit(3)` under `python` showed as finished | Python tells `atexit` of an exception, but of no exit | The outermost frame's last instruction shows whether it returned. If it did not, the job has only `ended` |
| A program that went while the cluster was down was dated at `up` | Its end was dated when it was noticed | It is shown at the last record of the earlier leader, and so are its runs. A node's stop says that it came before this leader |
| A paused leader was not drawn as an outage | Only an election recorded one | A gap of 5 s between ticks does too |

`sys.exit(0)` now shows as `ended` too. Wrapping `sys.exit` would miss `raise SystemExit`, and cannot tell whether the exit was caught. libc's `on_exit` gets the code, but after Python has gone.

The records keep the later time as well, since a resume takes it for the last moment at which the run may have written.

**Tests.** `tests/cli/test_true_status.py`, and `tests/formats/test_job_ends.py`.
