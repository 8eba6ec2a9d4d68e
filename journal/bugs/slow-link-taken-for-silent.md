# A slow link was taken for a silent one

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** `logs` printed nothing at 2 Mbit/s, a task that printed much was taken for lost, and `submit` sent
its files to ever more nodes until it gave up.

**Cause.** Limits on silence were deadlines for the whole transfer.

**Fix.** Bytes that keep arriving or leaving renew them.

**Test.** `tests/runtime/test_resets.py`: the three tests of arriving and leaving bytes.
