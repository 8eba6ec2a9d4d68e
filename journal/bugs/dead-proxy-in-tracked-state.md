# A dead proxy in tracked state fails the run

**Found by** a developer of the training loop (a model).

**How it showed.** `gang.track` of a dict that held a `weakref.proxy` of a freed object raised `ReferenceError`. 0.4.0 does so too.

**Cause.** Not traced. Most likely `isinstance` asks the proxy for its class.

**Fix.** None; there was no time to try one.

**Test.** `test_tracked_state_may_hold_a_proxy_of_something_that_has_gone` in `tests/training/test_open_bugs.py` is expected to fail.
