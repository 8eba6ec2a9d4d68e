# An enum that was imported above Drumline missed a variable

**Found by** an independent check (a model).

**How it showed.** A member made from `os.environ.get("rate".upper(), "1")` was 2 in the program and 1 in a task.

**Cause.** What that import had read was not known, so only names that its source quoted were sent.

**Fix.** The worker's import asks the program for each other variable that it reads, at one round trip each. Sending the whole environment would spread secrets that no code needs.

**Test.** `test_an_enum_that_was_imported_first_gets_the_programs_environment`.
