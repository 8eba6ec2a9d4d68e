# A run failed before its checkpoint's holders could return

**Found by** a comparison of the manual's pages with each other (a model).

**How it showed.** The promises give machines 300 s to return. A run failed after 30 s if the holders of its checkpoint were rebooting, and after 120 s if its final checkpoint lacked a second machine.

**Cause.** Each wait had a limit of its own.

**Fix.** Both use the limit for slots. A read still gives up after 30 s if no node is away and every holder answers, since no copy can then come back. A load or a resume whose copies are gone now takes 300 s to fail while any dead node has not been removed.

**Test.** `test_with_no_copy_in_reach_the_run_waits_and_then_fails` in `tests/training/test_machine_loss.py`. `tests/training/test_absent_holders.py` has the final checkpoint's wait.
