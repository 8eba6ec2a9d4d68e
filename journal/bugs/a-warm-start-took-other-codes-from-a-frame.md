# A warm start took other codes from a frame

**Found by** an independent check (a model).

**How it showed.** With rows from `dl.from_polars(vocabulary.transform(frame))` and an untracked vocabulary, `init_from` paired the old weights with new codes.

**Cause.** Codes are followed through a plan, and a frame has no place for a note.

**Fix.** The program remembers a digest of each column that it has coded. A frame's column with that name and those numbers has those codes.

**What is left.** A lazy frame, and one that was filtered, sorted or sent to another process after it was coded. Going by the column's name alone would be a guess.

**Test.** `test_the_codes_of_a_frame_are_compared_too` in `tests/training/test_warm_start_codes.py`.
