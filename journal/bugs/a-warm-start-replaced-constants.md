# A warm start replaced constants

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** Under `init_from`, `AdamW(weight_decay=0.5)` trained with the other run's 0.01. A tracked integer and a tensor of means got the old values too.

**Cause.** The check covered only floats and NumPy's arrays of floats, in objects with no `state_dict`. An optimiser kept only its rates.

**Fix.** The check covers plain values of every type, arrays and tensors, also in a `state_dict`. A module's parameters are left out, since a frozen, pretrained layer is what a warm start is for. An optimiser keeps all its settings. A checkpoint of 0.6.0 has no record of its other constants, so the first warm start from one checks only floats.

**Test.** `tests/training/test_edits_apply.py`.
