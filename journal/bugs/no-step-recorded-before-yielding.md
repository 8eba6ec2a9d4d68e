# A gang gave way before any step could be compared

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A native generator that was used in every step was reset in silence when a more urgent job took the slots.

**Cause.** The generation ended as soon as its checkpoint was saved, so no later step had been recorded.

**Fix.** It ends once a step after the saved checkpoint is recorded, or after 10 s. The urgent job waits up to that much longer.
Waiting for three steps was rejected, since newer checkpoints keep overtaking slow steps.

**Test.** `tests/training/test_lost_steps.py`.
