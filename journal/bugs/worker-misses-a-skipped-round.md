# A worker loaded the round before one that the program had skipped

**Found by** reading the resolver of names (a model).

**How it showed.** A program trained a base model, skipped a finished later round by its own mark, and scored in `map_batches`. The scores came from the base model, with exit code 0.

**Cause.** Workers always got the run that `train` had last returned in this attempt. Only the program's own loads knew of skipped rounds.

**Fix.** The job notes after which round its workers asked at each place. If an earlier attempt got past a round without asking here, the load comes after that round. It costs one note for each place and round.

**Test.** The tests of workers in `tests/training/test_skipped_rounds.py`.
