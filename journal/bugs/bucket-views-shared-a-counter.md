# DDP's bucket views refused a second table

**Found by** an independent check of the gang and its tables (a model).

**How it showed.** The first step was refused for clipping, though there was none.

**Cause.** Views of one bucket share a count of writes, so marking one table's anchor looked like a change to the other's.

**Fix.** Drumline's own mark leaves the count as it was. It costs nothing.

**Test.** `test_two_tables_in_a_wrapped_model`.
