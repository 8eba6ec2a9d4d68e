# A task that its program had given up still trained

**Found by** an independent check of a recorded history (a model).

**How it showed.** The link between the program and one node failed. That node's task ran again elsewhere, but the old one's run went on, and became the newest of its name. With `resume=True` the successor was refused.

**Cause.** A lease ended only by way of its node, so the controller took the old worker for current.

**Fix.** Before a task runs again, the program has the controller end the old lease, which ends its runs and fences its writes. Only workers that have joined the program can do either, so only their successors wait for a leader. One that has been given up can no longer join.

**Test.** `tests/faults/scenarios/test_orphans.py`.
