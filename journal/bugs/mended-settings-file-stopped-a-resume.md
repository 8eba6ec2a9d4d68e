# A resume after a settings file was mended was stopped

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** A run diverged, its user mended a value in a file that set-up reads, and every resume ended in
`GangFailedError`. 0.4.0 went on if the edit acted after the first three steps.

**Cause.** The check of repeated steps had come to cover the last lost step, and took only changed code for an edit.

**Fix.** Each record of a step has a digest of the files that set-up opened, and rank 0's later ones a digest of set-up's plain
values. In a resume, other files make any difference a notice, and other values do so for the last step. A restart is judged as
before. A set-up that keeps a clock reading has other values in each run, so its resume only gets that notice. Set-up's files of
up to 1 MiB are read once more.

**Test.** `tests/training/test_lost_steps.py`.
