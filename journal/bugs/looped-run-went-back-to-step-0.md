# A run in a loop went back to step 0

**Found by** an independent check (a model).

**How it showed.** The loop's variable held a listing that had grown, or the job's start time.

**Cause.** Either made it another round. The start time passed for a reading of the clock in the first attempt only.

**Fix.** A place has a digest of the exact values too, and equal ones give the first attempt's round. A round that no attempt has had is refused while its call has an unfinished run of the same name. That also refuses a loop whose rounds come in another order after a restart.

**Test.** `tests/training/test_restarted_nights.py`.
