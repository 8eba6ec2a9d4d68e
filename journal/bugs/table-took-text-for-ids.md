# A table took the bytes of text for ids

**Found by** an independent check of real training programs (a model).

**How it showed.** With `lists="offsets"`, the texts "0", "1" and "2" looked up the rows 48, 49 and 50.

**Cause.** A `Lists` did not say whether it held text or small numbers.

**Fix.** Text comes as a subclass, which a table refuses. It costs nothing.

**Test.** `test_the_bytes_of_text_are_no_ids`.
