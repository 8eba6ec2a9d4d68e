# Commands on a copied folder reached the original

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `checkpoints delete` and `down` with `--dir COPY` deleted the running original's model and stopped it.

**Cause.** A pid file identified a process, but not its folder.

**Fix.** It also holds the device and inode of its folder. Folders of clusters that span hosts have only addresses, so a copy of
one still names the same cluster.

**Test.** `tests/launch/test_odd_folders.py`.
