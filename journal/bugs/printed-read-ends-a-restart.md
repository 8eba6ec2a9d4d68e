# A read that is only printed ends a restart

**Found by** an independent check (a model) of [an earlier fix](another-library-read-a-rewritten-table.md). **Open.**

**How it shows.** A program prints yesterday's count of rows with Polars, and overwrites that table from other input. Its restart is refused.

**Why it stays.** The read gets today's rows, and yesterday's are gone. A program that compares the two counts before it publishes makes the same calls, and would then pass its own check. Nothing shows what a program does with a frame, so both go on or neither does. No fix was built. Drumline's own `count()` keeps its answer there, and so does `dl.once`.

**Test.** `test_the_old_table_may_be_printed_above_its_overwrite` is expected to fail.
