# A restart put the first stage's file over a later stage's

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** Two stages saved to one file. After a lost program, the file had the first stage's model, with exit code 0.

**Cause.** A finished run writes its files again if they have changed. The later stage went on from its checkpoint, or was passed over, and did not write again.

**Fix.** A file that a later run has written is copied to a temporary folder first, and put back when the program comes to that run. Leaving it in place was rejected, since the code between the stages, or an edited second stage, needs the first stage's file. The copy is lost if the program is lost again between the two stages, and a stage that the program skips by its own marks is never come to.

**Test.** `test_a_file_has_what_each_stage_left_in_it` in `tests/training/test_stages.py`.
