# An unedited retry is refused other rows from memory

**Found by** an independent check (a model) of [an earlier fix](retry-replaced-rows-from-deleted-input.md). **Open.**

**How it shows.** A program overwrites a table with `pl.read_csv("prices.csv")`, and fails. The user mends the file, and the retry is refused. So is one whose report holds a timing.

**Cause.** Rows from memory name no source. A program that has consumed its input leaves the same record, and would lose confirmed rows.

**Tried.**
- To take a changed file that the program had read for the explanation. Polars opens and tests its files natively, so neither Python's audit events nor `os.stat` showed the CSV file.
- To let any listing through Python explain them (e375e6a0). Another check then lost rows in three ordinary programs that marked their input as done, and it was undone.

With `dl.read_csv` the retry follows the mended file. An edit above the write, or deleting the table, gets past the refusal too.

**Test.** `test_an_unedited_retry_may_overwrite_rows_from_memory` is expected to fail. `test_a_listing_does_not_let_a_retry_replace_rows_from_memory` shows the loss that was undone.
