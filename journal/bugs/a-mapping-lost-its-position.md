# A restarted loop wrote a bare `mmap` from its beginning again

**Found by** two independent checks (models).

**How it showed.** A loop called `cells.write(record)` in each step. After a restart, steps 11 to 20 overwrote the records of steps 1 to 10, with exit code 0.

**Cause.** Checkpoints did not hold a mapping's position. Commit d7519961 also took `write` and `seek` for harmless, so nothing stopped the run.

**First fix.** Commit db07d0af counted both as reads again, which refuses the run if lost steps have changed the file. Its test showed that this was not enough. The refusal came after the first step, which had overwritten a saved record by then. If no lost step had written, there was no refusal at all. A loop that called `read` began again at the first byte too.

**Fix.** A mapping that set-up made gets its position back, like a file that is open for reading. That costs nothing. At first a loop that had grown its mapping then failed with `seek out of range`, as an independent check (a model) found. A position beyond set-up's mapping is now left out, with the notice that any mapping gets: see `test_the_loop_may_grow_a_bare_mapping`.

**What is left.** The refusal stays if lost steps have written, though no saved record is harmed now. A checkpoint of 0.6.0 has no position, so taking `write` for harmless would overwrite that run's records in silence.

**Test.** `test_a_bare_mapping_gets_its_position_back` and `test_a_bare_mapping_that_is_written_like_a_file_loses_no_record`. The refusal of sound work is expected to fail in `test_a_bare_mapping_may_be_packed_into`.
