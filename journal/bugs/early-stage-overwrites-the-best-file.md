# A restart put the first stage's file over a later stage's

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** Two stages saved to one file. After a lost program, the file had the first stage's model, with exit code 0.

**Cause.** A finished run writes its files again if they have changed. The later stage went on from its checkpoint, or was passed over, and did not write again.

**Fix.** A file that a later run has written is copied to a temporary folder first, and put back when the program comes to that run. Leaving it in place was rejected, since the code between the stages, or an edited second stage, needs the first stage's file. The copy is lost if the program is lost again between the two stages, and a stage that the program skips by its own marks is never come to. A change by a recorded call of `once` is undone too. Another check (a model) found those cases as regressions: 0.4.0 asked only that a file be there if it lay in the working folder and was named by its absolute path, and that holds again. Asking only that of every file was rejected, since a retry that goes back to its first run would keep the abandoned run's file, where 0.4.0 wrote it again.

**Test.** `test_a_file_has_what_each_stage_left_in_it` in `tests/training/test_stages.py`.
