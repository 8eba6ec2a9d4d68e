# A restarted loop saw lost steps' databases, later files and markers

**Found by** a review of the manual (a model), which admitted it.

**How it showed.** A loop counted its own rows in an SQLite table, and got a lost step's row twice. One that wrote 600 files in a step then read a lost step's counter. One that tested for its `done` file skipped that epoch's work. All finished.

**Cause.** SQLite opens its file alike to read and to write, so databases were exempt. The notes of written files stopped at 512 between two checkpoints. Tests of a path are not watched.

**Fix.** After a loss, SQLite's authoriser says when the loop reads a table. If the database changed during the lost steps, the run stops, as for any file. Inserts and updates go on, though at first an update's `where` counted as a read. Every file of a step that is not yet saved has its note, which costs a call to the program for each.

**Tried for markers, and undone.** The commit "Hide lost steps' new files, and watch databases and any number of files" hid such files from `stat`, `access` and listings until their step had made them again. That gave the clean result in six ways of looking, on every rank. But `if not exists(mark): act(); touch(mark)` is also how a loop keeps an effect, such as an append or a mail, from being repeated. Hiding the file repeats it in silence. Over a dozen of our own tests use that form, and failed or hung. The file cannot say which of the two is meant, and a refusal would end both, and every cache. The check of repeated steps stops the run if the skipped work changed a tracked array. A design that is left to try compares all variables after a step that made a file, twice so as to pass over timings. It would also stop a loop that counts its cache's misses.

**Later fixes** cover [markers](a-lost-marker-skipped-work.md), and [more of SQLite and bare mappings](lost-steps-read-by-other-routes.md). They list what is still open.

**Test.** `tests/training/test_lost_marks.py`.
