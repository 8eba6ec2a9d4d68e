# A kept snapshot was the wrong one

An independent check (a model) found three programs that ended well with a wrong answer, because a reader's call got the snapshot that an earlier attempt had noted.

- A `while` loop that appended until the table held 1,600 rows left 2,000. Its rounds were known only by their count, which starts again. A loop with no variable now reads the newest. A refusal would have hit programs that only wait for a commit.
- A retry wrote its output from the rows that the user had since mended. A note now names its try, and a later try uses it only above an unfinished run, as with a folder's listing. That alone refused every retry of a finished append from a growing table, so such a write keeps it too.
- A program that appends a day if it is missing appended it twice. This is open: the table's log does not say which commits were the program's. Keeping snapshots only above unfinished runs would narrow it, but a job would no longer have one snapshot.

Guards on `deltalake` and `pyiceberg` later refused the job's own second append, but a child process or Spark still made it in silence. To refuse every child after a kept snapshot would stop a reader that runs `git`. To match commits by their rows would miss an append with a fresh id. So the table is looked at when a means begins, when a child ends and when the program ends, and a commit in between fails the job. That comes after the repeat, and also hits a reader whose connection was followed by another's commit. Workers first reported their means at a call's end, which missed a rank, whose call never returns.

A child counted only until its own end, which missed a writer that a shell had started with `&`. The program adopts such orphans, so children now count until the kernel says that it has none. Nobody reaps an orphan, so one counts to the program's end.

The bound that stands for a text which Delta's log may have cut short was below a text with three U+10FFFF in a row. Such a bound now prunes nothing.
