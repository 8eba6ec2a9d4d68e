# The watch missed native tests of a path, listings by descriptor, and children under Yama

**How it showed.** A shell's `test -e` got another answer after a restart, and `os.fwalk` counted lost steps' files. Python's `if exists(old): remove(old)` stopped the run, but only after a fault.

**Cause.** Only Python's `os.stat` was wrapped, an open with `O_DIRECTORY` was taken for a listing, and a call whose path could not be read was let through.

**Fix.** The supervisor answers tests of a missing file as the checkpoint had it. Python's listings are known by their audit events. The shim names the supervisor as each child's tracer, and a call that still cannot be read is refused. No kernel with Yama was at hand, so the test plays its rule.

**Tests.** `tests/training/test_loop_files.py`, and the last of `test_libc_shim.py`.
