# `map_reduce` missed an input that appeared in the last epoch

**Found by** an independent check (a model), with a dict that got a key of each rank's own at step 6. So it was with a Polars series, and with an attribute that had been `None`.

**Cause.** Each call digests only what the last check had found. A new input waits for the next check, and a run's last 1,020 calls may have none. The run then ended with a sum that depended on who had computed each piece.

**Fix.** The run's last step is checked too. The loader holds an epoch's last two batches back until it knows the end, so all ranks know the last one without waiting or talking.
That is not so for batches of one or two rows, or for a `break`.

**Not chosen.** A check after the loop would see state that no call reads, such as local weights before their averaging, and could refuse a finished run.

**Test.** `test_an_input_that_appears_after_the_first_checks_is_compared_in_the_last_step`.
