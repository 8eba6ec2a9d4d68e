# An append through a staging folder was repeated

**Found by** an independent check (a model).

**How it showed.** A night wrote its table and new rows to a second folder, and copied or renamed that over the table. A
retry added the rows again.

**Cause.** The read of the job's own later rows was refused only if an equal query followed, so any difference got past
it.

**Fix.** A write is refused if the tags of its input lead back to the same call or folder in the same round. It needs no
equal query. A table's first write, which the program now skips, is no such result. The cost is a refusal until those
steps are in `dl.once`.

**Test.** `test_no_write_builds_on_its_own_result` in `tests/data/engine/test_repeated_writes.py`.
