# One hung folder froze every node, or the controller

**Found by** an independent check (a model), which covered folders with a mount that never answers. A job whose working folder hung froze each node that was given its program: four in 20 s. A SIGTERM to a node whose own folder hung froze it, and then the controller on its host.

**Cause.** Calls to the file system on event loops: the test of the working folder, `Popen`, which waits for the child's `chdir` and `exec`, the `stopped` marker, and the leader's look at a dead node's mark. A search found three more: the start of a job's own Python, and the writing and trimming of the daemons' logs.

**Fix.**

- A user's path is looked at on a thread of its own, one for each path. A working folder that is silent for 10 s is a failed start, and the job's error names it after 300 s.
- A child that needs another folder or program starts as the node's own Python, and goes there itself. That costs one start of a bare Python.
- Logs are written by a thread, which drops lines past 10,000 unwritten ones.
- A stopping node exits after 28 s, whatever hangs. It still clears its scratch and spill folders on the loop, after its last process has ended, and reads its folder there before it joins.
- The leader looks at a mark on a thread, and waits 0.5 s for it. If the folder hangs, that node's tasks are not ended until it rejoins. Its warden still ends its members and programs.

**Tests.** `tests/node/test_hung_folders.py`.
