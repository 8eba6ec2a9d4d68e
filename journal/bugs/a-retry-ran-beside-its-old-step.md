# A retry ran beside its old step

**Who found it.** Two independent checks (models), of jobs under faults and of steps.

**How it showed.** A job's machine was cut off or paused, and the job was cancelled and retried, or abandoned by the next night. The old step then overwrote the new one's file, with exit code 0.

**Cause.** Only a running job whose node was given up had a time to wait for. A cancel, a timeout, a drain and `--abandon` had none, and nor did the tasks of an ended attempt.

**Fix.** Programs follow the rule of gangs. An ended attempt puts its series, or else its job, in `OldHolders`, with every node on which it had a program or a lease. Nothing of that line is placed until each has answered an order sent after the end was durable, has died, or is out of its lease. A step costs one more round trip to those nodes.

**Test.** `tests/control/test_successors.py`.
