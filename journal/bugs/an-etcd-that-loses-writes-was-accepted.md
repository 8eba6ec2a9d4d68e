# An etcd that can lose writes was accepted

**Found by** an independent check (a model).

**Cause.** Only the minor version was read. By etcd's own changelog, 3.5.0 to 3.5.2 can lose committed writes on a member that is killed, which is how the controller stops one.

**Fix.** Those three are refused.

**Test.** `tests/launch/test_host_assumptions.py`.
