# A tracked name that the loop only assigns

**Found** while mending [a related bug](bytecode-decides-what-the-loop-reads.md).

A loop tracked `best`, assigned it a new array in one step, and never read it. After a restart, `load_checkpoint` gave set-up's array, with no error.

**Cause.** A restore does not load a rebound name into its first object, since the new object comes with the variables. But a checkpoint held only the variables that the code reads again, and here only the tracker read it.

**Fix.** A checkpoint also holds each variable that has given a tracked name its new object. The arrays are stored once, as before. Counting all such variables as live was rejected on paper: it would add them to the record of set-up, which older checkpoints lack.

**Still open.** A checkpoint of 0.7.0 or earlier lacks the variable, so a run that goes on from one loses that value until its loop next assigns it.

**Tests.** The last two in `tests/training/test_unnamed_reads.py`.
