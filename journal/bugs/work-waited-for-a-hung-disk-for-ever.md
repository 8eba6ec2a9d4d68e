# Work waited for a hung disk for ever

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** A member that wrote to `gang.folder` on a hung disk stopped the gang until `step_timeout`. A repeatable step on one never ended, even if it used no file, since its temporary folder is removed at exit.

**Cause.** A node was given up only if its store waited for the disk. Any other waiting work went unseen.

**Fix.** While the disk is silent, the node also counts the looks for which each of its processes is in uninterruptible sleep. The same limit, and the same wait for a stall of most disks, apply. Only main threads count, so a blocked background thread ends nothing.

**Test.** `tests/faults/scenarios/test_hung_disks.py::test_a_gang_leaves_a_disk_that_hangs_under_its_folder`
