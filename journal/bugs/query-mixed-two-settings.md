# A query's stages could have two values of one setting

**Found by** a reading of the code that sends modules' variables (a model).

**How it showed.** A thread changed `settings.RATE` while a query ran, and its later stages used the new rate. No release had this bug.

**Cause.** Each stage took the program's values when it was opened.

**Fix.** A query keeps those of its first stage.

**Test.** `tests/runtime/test_as_the_program.py`: `test_a_querys_later_stages_have_the_settings_of_its_first`.
