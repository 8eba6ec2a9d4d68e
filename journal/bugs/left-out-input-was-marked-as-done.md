# Input that a restart left out was marked as done

**Found by** an independent check (a model).

**How it showed.** A restarted night listed a new log, trained on its first files, and deleted the log. After a write
that left files out, a child process could mark them, and the error came only at the job's end.

**Cause.** Only appends asked whether the program had listed the files, and other means were checked too late.

**Fix.** Any call is refused if the program has listed what it would leave out. A write is refused if the program has
used an unwatched means, and a later use raises before it happens. Never leaving input out was rejected: a night that
only names a folder would lose its run to any new file.

**Test.** `listed folder` in `tests/training/test_passed_runs.py`, and
`test_no_child_gets_to_delete_a_left_out_file_and_the_advice_works` in `tests/data/engine/test_backfills.py`.
