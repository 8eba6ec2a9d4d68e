# One bad disk stopped all saving, or a drain

**Found by** two independent checks (models). If the disk of a zone's only node hung or was read-only, nothing was saved. A drain waited for ever for a full disk. A new leader had forgotten that a zone was full, so `submit` could not follow a running job. A program whose log hung stopped for ever in a `print`.

**Cause.** Only a writer's `OutOfSpaceError` said that a disk could take no copy, and only to the leader of that moment.

**Fix.** Nodes [report their own disks](../one-health-record.md). A writer leaves out a zone whose disks refuse it for any reason, or say that they are sick. A drain names the nodes that cannot take its copies, and exits with 1. A program whose output has stood still in a full pipe for 30 s is ended, and starts on another node. Letting it run on would have lost its output, and then its saved files.

**Tests.** `tests/control/test_repair.py`, and the silent disk and the hung log in `tests/node/test_hung_folders.py`.
