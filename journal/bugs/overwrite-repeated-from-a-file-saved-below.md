# An overwrite was made again from a file that the program had saved below it

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program wrote the rows above a watermark, and saved the new watermark. Its restart emptied the table. Another scored again with the model that it had saved since.

**Cause.** Another query, or a changed file of a function, was always a reason to write again.

**Fix.** The write is refused if that file changed after it and before its try ended, unless an edit or a new run is above it. Runs have the same rule. It costs a refusal if someone else changes the file in that time. The first form also refused a listing that had only grown, for any file of progress. Its advice, to put the write in `dl.once`, emptied the table when followed in a retry.

**Still open.** A watermark that the program reads natively or from a server, and an edited retry. A program that takes its window from the clock makes the same calls, and may write again.

**Test.** `test_an_overwrite_is_not_made_again_from_a_file_that_was_saved_below_it` and `test_a_retry_follows_a_file_only_if_its_first_try_did_not_save_it`. `test_nor_from_a_watermark_in_a_database` is expected to fail.
