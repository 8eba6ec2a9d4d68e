# `mean_by` did nothing outside a training batch

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** A loop that cut its own batches from `gang.share()` stated its class weights, and got gradients that were 31% off. A step that had taken one validation batch was weighed by its validation rows.

**Cause.** `mean_by` returned early outside a training batch, and any half-read pass counted as validation.

**Fix.** There it now scales the gradient in the backward pass, by what the averaging will count. So code that only scores makes no collective call. Where that count is unknown, as with both kinds of batch in hand, it raises. So does DDP that counts ranks equally. Runs that 0.8.0 began go on as they did.

**Test.** `test_it_weighs_a_loop_that_cuts_its_own_batches` in `tests/training/test_stated_means.py`.
