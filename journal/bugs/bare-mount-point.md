# A rebuilt cluster took a bare mount point for an empty backup

**Found by** a reading of the fix for missing mounts (a model).

**How it showed.** It began a new backup on the local disk, and its programs found no earlier model.

**Cause.** A new cluster has no record of what the place should hold.

**Fix.** A place that has no claim is refused while it lies on a mount point that `/etc/fstab` lists and the kernel does not. A folder that exists below such a point is used, since tables have stale lines.
A mount that no table lists cannot be told from a new folder: a first cluster and a rebuilt one get the same command and find the same empty folder. Refusing a folder on the cluster's own disk would refuse ordinary backups, and asking every first start for an option would break every documented one.

**Second fix, in 0.6.0.** That trade was wrong: one more command at set-up is cheaper than a night that silently starts from nothing. `drumline backup init` writes an id, and a place without one is refused. The parser of `/etc/fstab` is gone, and so is the mark that
told a place inherited from 0.4.0. `init` fails on an existing backup, so that nobody puts it in a boot script, where it would begin a new one on the bare mount point. An older backup takes the id of its first claim.

The id also replaced `names/`, by which a cluster that only read the backup tried to know it under a new path, and failed once the owner had changed. A copy of a backup has the same id, so a reader that has moved
also checks that no other cluster has given the ids of the runs that it has read.

**Test.** `test_a_new_cluster_does_not_take_a_bare_mount_point_for_an_empty_backup`, and the tests of moves in `tests/backup/test_standby.py`.
