# Lightning validated on a part of each share

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** A module's `val_dataloader` gave each rank its own rows. `fit` scored 50 of 100 with no error, though `validate` refused the same module.

**Cause.** Lightning added a sampler that cuts the loader. Each of three calls checked for that by itself, and `fit` did not.

**Fix.** The check is where Lightning decides to add the sampler, which every loader passes. The three others are gone.

**Test.** `tests/training/test_lightning_going_on.py::test_fit_does_not_cut_a_modules_own_validation_loader`
