# A replace undid rows that no plan showed

**Found by** an independent check (a model), by reading the code, before any release had it.

A replace was refused only if its plan read an earlier version. Rows that had gone through `collect` or another name show nothing, and nor does a first night that found the name free. Of two jobs that added rows in those ways, the second dropped the first's, and both ended with code 0.

A program now remembers what `dl.kept` last told it of each name, and cannot replace another job's version that it has not seen. That can only refuse.
The controller's list of readers would have outlasted the process, and so have refused a `--redo` for ever.

**Test.** `test_a_replace_cannot_undo_what_its_program_has_not_seen` in `tests/data/test_kept_rows.py`.
