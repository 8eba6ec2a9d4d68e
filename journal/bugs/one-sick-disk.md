# One node's sick disk stopped work while sound nodes stood idle

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A read-only disk failed every gang, a full one failed every submitted job, and a hung one stopped
tasks and programs.

**Cause.** Each worker made its scratch folder as it started. A program's start had no deadline, and placement forgot
where work had failed.

**Fix.** The folder is made on demand, so a worker needs no disk to start. A node reports why it could not start a
program, after 10 s if its disk hangs, and programs pass over it for 300 s. A gang passes over a node on which its
members have died twice. `status` does not show either record, but the events give the reasons.

**Test.** `tests/runtime/test_resets.py`: `test_workers_run_on_nodes_that_cannot_make_folders` and
`test_a_gang_leaves_a_node_on_which_its_members_keep_dying`, and `tests/control/test_lost_connections.py`.
