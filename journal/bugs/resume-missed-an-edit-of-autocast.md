# A resume took an edit of `autocast` unnamed

**Found by** following a lead of an independent check (a model).

**How it showed.** A run went on in bfloat16 with no word.

**Cause.** The `with` block around the loop is neither in the loop's code nor a variable.

**Fix.** The record of set-up has its type, and a resume must name a change as `"autocast"`. An older record lacks it, and takes any.

**Test.** `tests/training/test_torch_resumes.py`.
