# A rebuilt cluster took a bare mount point for an empty backup

**Found by** a reading of the fix for missing mounts (a model).

**How it showed.** It began a new backup on the local disk, and its programs found no earlier model.

**Cause.** A new cluster has no record of what the place should hold.

**Fix.** A place that has no claim is refused while it lies on a mount point that `/etc/fstab` lists and the kernel does not. A folder that exists below such a point is used, since tables have stale lines.
A mount that no table lists cannot be told from a new folder: a first cluster and a rebuilt one get the same command and find the same empty folder. Refusing a folder on the cluster's own disk would refuse ordinary backups, and asking every first start for an option would break every documented one.

**Test.** `tests/backup/test_places.py`.
