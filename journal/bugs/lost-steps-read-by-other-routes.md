# A restarted loop read lost steps' data by routes that were not watched

**Found by** independent checks (models) of [the first fix](lost-steps-left-marks.md).

**How it showed.** A loop counted a lost step twice, and finished. It read SQLite through a URI, `dbapi2`, SQLAlchemy, `returning` or `rowcount`, or read a bare `mmap`. While fixing it we found that `from sqlite3 import connect` made every restart fail.

**Cause.** Only `sqlite3.connect` with the user's own path was wrapped, and only arrays counted as mapped. The wrapper exists only after a loss, so set-up's record took it for another value.

**Fix.** The wrapper replaces the native module's function, and every database counts unless it is a tracker's or in a cache's folder. The user's own `returning` and `rowcount` are reads. The record does not tell a native function from its wrapper. A bare mapping goes through the page tables' watch, like an array.

| Tried | Outcome |
|---|---|
| The interpreter's audit event for all connections | It comes before a connection can take an authoriser, as a trial with Python 3.11 showed. It serves only to count `sqlite3.Connection(path)` as a read |
| The word `rowcount` in the calling function | It missed a helper, and stopped a loop whose set-up used it. A cursor's property replaced it |
| Any `returning` | It stopped an ORM that only logs, and gets its ids that way |

We also reviewed `write_only.py`, and kept it. It spares an array only if each use in the bytecode stores into it, and counts all else as a read.

**Cost.** A library's `select` on the loop's own database now stops a restart, as does `struct.pack_into` on a bare mapping.

**Still open.** SQLite also tells through `IntegrityError` and `lastrowid`, which sound loops use to skip a repeated row or to link two. Other engines, such as DuckDB and HDF5, open a file alike to read and write, and have no authoriser. Refusing them would end each loop that only logs there. A hidden folder is the one way past the refusal of a harmless native cache, so it stays unwatched.

**Test.** `tests/training/test_lost_marks.py` and `test_mapped_files.py`. The expected failures are in `test_open_state_bugs.py`.
