# A resume in a new job repeated the appends of lost steps

What a write is lay in its job's log, which a new job does not have. A gang's receipt now names the call and its step, with a number that the run's checkpoints hand on to every run that resumes it.

The run's name would not do, since last night's run of that name has the same steps. Nor would its id, which changes with each resume and repeats between clusters. Only writes over their own input are passed over, and only if all later receipts are such writes of later steps. A set-up that drops the lost rows, as 0.5.0 advised, so gets them again. `tests/data/engine/test_rewrites_in_a_gang.py` has the tests.

A write now also counts as over its own input if its step has read the folder, which covers memory and a second folder. A set-up whose write can drop no row no longer hides the receipts. The receipt names the step apart from the call, so an edited call is refused, as is one behind another program's write.

Taking the lost appends back was not possible, since an append replaces all of its table's files. A receipt now holds a proof instead.

- A write that builds on its folder names a digest of the rows that it found. If the table comes back to those rows, the writes since have cancelled out, whoever made them. This replaced the guess that any filter in set-up drops the lost rows. It costs a gang's append one more scan of the table, which was not timed.
- Any other write names a digest of the rows that it brought. A repeat with other rows is refused. That alone would refuse a table of timings, so as many rows pass if the files' times of access show that nobody has read them.
