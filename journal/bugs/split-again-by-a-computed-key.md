# Splitting a part again by the same name and a computed key gave an empty part

**Found by** an independent check (a model), before the release.

**Cause.** The refusal compared the keys' column names, and skipped computed keys, whose names are made up.

**Fix.** A split keeps its keys as the program wrote them, and those are compared.

**Test.** `tests/data/test_split.py`: `test_a_part_is_not_split_again_by_the_same_name_and_computed_key`.
