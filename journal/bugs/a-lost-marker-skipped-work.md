# A lost step's marker skipped work on the loop's variables

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** `if not done.exists(): kept.append(w); done.touch()` ran at each epoch's end. After a lost machine the file was there, `kept` lacked that epoch, and the job ended with another model.

**Cause.** A restart rewinds variables but not files, and tests of a path were not watched.

**Fix.** The same form keeps a mail from being sent twice, so [hiding the file failed](lost-steps-left-marks.md). The two differ in what they do to variables, which can be observed. When the user's code finds no such file, the member digests its live variables. If the file exists at the end of that step, or that part of the epoch, it gets the extended attribute `user.drumline.work`: JSON with the writer, the place, and the sealed earlier digests of what has changed. If the repeat finds the file and leaves one of those variables as it was, the run stops. A timing changes in both passes, so no second repeat is needed. The stamp outlives the program, so a resume is refused too, until the file is deleted.

A file that the repeat reads or appends to is a cache or a log, and passes. Folders counted at first. An independent check (a model) then stopped a sound loop with `if not exists(d): makedirs(d)` and a branch on the clock, so they do not.

**Cost.** One or two digests of the variables for each new path that is missing, held to 5% of the time. A step with an effect's marker is still stopped if only the clock made it change a variable.

**Still open.** A marker whose own step was cut off has no stamp. Stamping it when it is made would take a value that the step changes and changes back for lost work. Also missed are folders, listings, `open(path, "x")`, a marker that an earlier step finds, variables that the rest of the step changes too, and draws from a global generator, which sending a mail makes as well.

**Test.** `tests/training/test_lost_marks.py`, with an expected failure for a step that was cut off.
