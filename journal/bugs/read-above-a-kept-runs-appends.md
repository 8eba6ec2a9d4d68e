# Work above a finished run read that run's appends

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** One run trained on a table, and a second appended to it. After a restart the first was trained again on both, with exit code 0.

**Cause.** An early read is refused once the program passes over the write. It never comes to the writes of a run that it keeps.

**Fix.** To keep a finished run counts as passing over its writes. The refusal comes at the next read or write, or at the program's end.

**Test.** `test_rows_from_further_down_are_refused`.
