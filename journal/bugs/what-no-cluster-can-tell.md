# Cases that no cluster can tell from harmless ones

Each is argued by two histories that look the same to every live process, and need opposite answers.

**A rollback of the controllers, while the nodes that know better are away.** In one history the controllers lose power at step 100, and two nodes die for good. In the other the run reaches step 200 on those two nodes, they go, and every other disk is put back from a snapshot of step 100. All reachable bytes are equal, the backup's too. The first must resume, once the operator has removed the dead nodes. Only waiting for every node for ever would catch the second. Any witness that is in reach [does catch it](rolled-back-controller-serves-older-step.md), and one that returns later is kept out, untouched.

**A controller is lost while an emptied one catches up.** One of three has records, and one has none. A write may have been acknowledged by the lost one and by the emptied one before its disk went, or there may have been none. The survivor's disk is the same. Leading would lose an acknowledged record in the first case, so nobody leads, and `status` says so. Two failures at once are more than three controllers can bear.

**A node's old id is waited for.** A new id with an empty folder may be the old machine, wiped, or another machine while the old one is away with the newest checkpoint. An address can be reused, so it proves neither. Only the operator knows, and `remove-node` is how they say it. The wait is named in `status`.

**Late writes.** Three were listed together.

- A dataset's function in a short pause could be noticed, and [is mended](slow-copy-spoilt-a-file.md).
- A write that a kernel has accepted for a network file system outlives its process, and no call takes it back. It lands whenever the link returns. Only the file server could refuse it, and a plain file has no fence.
- Without seccomp, nothing stops a new child from leaving its group until it has been tied. [Each other way](../wardens.md#a-child-that-leaves-the-group) needs a right that such a host lacks, or breaks the user's tools. This is a limit of such kernels, and not of every system.

**A hung task under `step_timeout`** looks like a long one, for which a rank is promised that it may wait. [Its entry](rank-waits-for-hung-task.md) has the attempt that failed. It stays a known issue, with an expected failure in `tests/training/test_stalls.py`.
