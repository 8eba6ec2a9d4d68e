# Tests counted the calls of raced tasks

**Found by** CI: `test_a_function_is_not_called_for_a_sample` counted 1,500,000 rows for 1,000,000.

**Cause.** The test was wrong. A slow task is raced, so its function may be called again. With a stall of 5 s in one task, the test gave that very count, also before [stopped attempts' outputs were deleted](stopped-attempts-output-stayed.md).

**Fix.** The fixture `unraced` puts off races for 600 s. Seven tests that count calls use it, with the same assertions. With races put off, the stalled test passed.
