# A warm start replaced a tracked mean

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Tuesday's checkpoint held Monday's mean, so scoring gave 404 for 204.

**Cause.** `init_from` fills all that is tracked, apart from Drumline's encoders.

**Fix.** A float in a tracked dict or list that the other run never changed, and that set-up now gives otherwise, is refused by
name. It may be a figure or a placeholder, so neither value can be chosen. Arrays of figures, and runs that 0.4.0 saved, are not
covered.

**Test.** `tests/training/test_edited_constants.py`.
