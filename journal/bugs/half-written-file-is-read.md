# A half-written file, or a table's dead file, is read

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A text file that its writer still had open was read as far as it went. So were the dead files of a table whose
log lay elsewhere.

**Cause.** A file that ends at a line end has the bytes of a whole one, and a dead file those of a live one.

**Fix.** None is possible from the files. The writer may be on another host, and the log anywhere. Waiting for a file to stop
growing would only be a guess at the writer's pace. On one host a reader could see that the file is open for writing. But so is a
whole file that was flushed, as a `NamedTemporaryFile` is, and a writer that died has closed its half.

**Test.** `tests/data/test_unnoticed_damage.py`: its first two tests, which are expected failures.
