# A failed disk counted as the user's error

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** When a node's disk gave EIO, a member that wrote to `gang.folder` ended the run with `TaskError`, and a repeatable step that imported a module exited with 1. Sound machines were free.

**Cause.** A member's `OSError` was always its own, and a program was excused only if it had exited with 0.

**Fix.** A member with such an error tries its node's own disk. If that is full or refuses writes, the job shuns the node and the gang starts again. Any end of a program on a failed disk counts as a lost machine. An error of another disk, such as a full output volume, is still the user's. The try writes 4 MiB, since a disk that has refused a model may still take a page.
One case stays open, and was not traced: a gang that needs every node still fails when its own spills have filled the disk under `gang.folder`.

**Test.** `tests/faults/scenarios/test_hung_disks.py::test_a_gang_leaves_a_disk_that_fails_under_its_folder` and `tests/node/test_hung_folders.py::test_a_program_that_fails_on_a_failed_disk_starts_again`
