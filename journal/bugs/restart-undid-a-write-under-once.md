# A restart undid what `dl.once` had written

**Found by** an independent check of a recorded history (a model).

**How it showed.** A program wrote a table, and a task cleaned it in place under `dl.once`. The program's machine was lost in training. The first write was made again, the cleaning was passed over, and the model
was trained on the raw rows, with exit code 0. So it was if the program itself replaced one partition under `dl.once`.

**Cause.** The job's log had no note of a worker's write, and the guard in `once` compared folders by equal name.

**Fix.** A worker tells the program of each write. One under a key of `once` gets a note like the program's own, so the first write is passed over once the table's rows stem from it. If it is made again all the same, the guard
refuses, for any folder above or below. Notes under an unfinished `once` are left aside, since its tasks run again. It costs a call to the program for each write in a submitted job, and a record for each under a key.
A compaction under `once` is refused too, where 0.4.0 went on. It may have dropped duplicates or moved rows out of their partitions, so going on could double rows in silence.

**Test.** `tests/data/engine/test_writes_under_once.py`.
