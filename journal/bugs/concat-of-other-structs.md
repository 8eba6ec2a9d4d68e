# A relaxed `concat` failed on structs with other fields

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `{user}` and `{user, os}` ended in a `TaskError`.

**Cause.** A strict cast does not add fields.

**Fix.** The cast is lenient where a struct's fields differ.

**Test.** `tests/data/test_one_value.py`: `test_a_relaxed_concat_adds_the_fields_that_a_struct_lacks`.
