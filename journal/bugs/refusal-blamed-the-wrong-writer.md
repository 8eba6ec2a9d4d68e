# A refusal blamed the loop for another rank's restore

**Found by** the test suite, in about one run of three.

**How it showed.** Set-up emptied a file that two ranks mapped. The restart was refused, but sometimes for "the code above the batch loop".

**Cause.** Rank 0 put its array back while rank 1 compared the file, and rank 1 raised before the ranks had compared what they map.

**Fix.** That refusal waits until the user's code would next run, which is after that comparison.

**Test.** `tests/training/test_kinds_of_memory.py`: `test_a_file_that_set_up_empties_cannot_be_put_together_from_several_ranks`.
