# A function's result took the room of its own block

**Found** by an independent check (a model) of the path of a row.

**Seen.** Blocks of 100 MiB, where 128 are allowed, failed with `OutOfSpaceError` from each executor's second on, if the function added a column.

**Cause.** The result's room was taken before the block was read, and counted as lasting, so the block did not wait for it.

**Fix.** The block comes first. The result's room is given back after each block, and others wait for it. Nobody waits for a client that is itself waiting.

**Test.** `tests/data/engine/test_taken_room.py`.
