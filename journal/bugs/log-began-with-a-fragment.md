# A long log began with a stray fragment

**Found by** a whole run of the tests.

**How it showed.** `drumline logs` printed 256 KiB of much older output before a long log's newest part.

**Cause.** Since the fix for power cuts, the controller's bytes come first. Its copy has gaps, and may reach further back than the node's.

**Fix.** Reading begins where the node's log does. It costs one more request.

**Test.** `tests/cli/test_follow.py`.
