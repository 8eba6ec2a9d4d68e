# The scatter passed the memory bound on narrow rows, and renamed a column

**Found by** an independent check (a model), before any release had it.

Frames are limited in bytes, but ordering them takes about 20 bytes for each row. With rows of one byte, a node of one slot held 366 MiB beside its store, and 132 with `shuffle="blocks"`.
Both sides of the scatter now order at most 2¹⁸ rows at once, and that node held 137. A reader draws each row's part at random, since taking every nth row would sort rows that have a period.
With rows of 4 and 8 bytes it held 201 and 178, and then 163 to 177, while the rank had lent its only slot. [That is mended](node-passes-its-memory-bound.md#narrow-rows-on-a-lone-slot-mended). These are single runs on an overloaded host.

The reader also built its frame from a list of columns, for which Polars names an empty name `column_N`. pandas saves its index under that name.

**Tests.** `test_scattering_rows_of_one_byte_keeps_to_the_bound` in `tests/data/engine/test_taken_room.py`, and `test_columns_keep_their_names` in `tests/training/loader/test_mixing.py`.
