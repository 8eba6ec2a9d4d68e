# A job of 0.6.0 that calls `average_gradients` was not recognised after the upgrade

**Found by** an independent check of upgrades (a model).

**How it showed.** The unedited job was refused, since "its data or options are not the same", and its retry trained from step 0.

**Cause.** A library's function counts in a call's digest by the module and name of its code. Commit 9abe1b23 put PyTorch's decorator on `average_gradients`, to keep the compiler out, so it had the code of that wrapper.

**Fix.** It is a plain function again, and calls a decorated one. That costs nothing.

**Test.** `test_the_trainers_functions_have_the_digests_of_0_6_0`.
