# A warm start missed the codes of functions and of unsampled files

**Found by** an independent check (a model).

**Cause.** Only `Vocabulary.transform` on a dataset showed in the plan, and eleven footers stood for a table.

**Fix.** A function is searched as for its fingerprint, and counts as coding with each vocabulary that it holds. Its codes may be in any column, so dropping one does not excuse it.
All files of one write have the same note, and their names tell the write, so one footer of each is read. Reading all would cost a request for each file of a 40 TB table.

Renamed files do not tell their write, so all of their footers are read if a sampled one has codes, or if the earlier run had codes that the sample lacks.

A vocabulary that a function loads exists only in executors. They report each one that is used to the query, by digest first, before the task's rows count. A run takes those that its first rows show, and refuses a later one.
A write asks the query before each file. Such a task's outputs are not adopted by a restarted program, which would not learn the codes. Searching the function's code for the class would miss `pickle.load`,
and a trial call would cost every program with a function a run of all earlier stages.

**Test.** The last five tests of `tests/training/test_warm_start_codes.py`.
