# A collective call in `then` could slip past its refusal

**Found by** the test suite, under a load of over 100.

**How it showed.** `all_reduce_async(..., then=lambda _: gang.barrier())` raised nothing.

**Cause.** The refusal came only while waiting for the last call. The first call's thread could reach `then` before that call had been noted as the last, and so waited for nothing.

**Fix.** `Background.finish` refuses its own thread first.

**Test.** `tests/training/test_async.py`: `test_then_cannot_make_a_collective_call`. It failed once in this way; nothing forces the order.
