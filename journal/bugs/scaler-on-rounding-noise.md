# A scaler magnifies a column of rounding noise

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A column of differences that were all about 1e-14 scaled a later 0.01 to 1.5e12.

**Cause.** The scaler divides by the column's standard deviation, as it promises.

**Fix.** None is possible. Noise around 0 has the bytes of a real signal in small units, which must be scaled. Noise around any
other value is taken for a constant.

**Test.** `tests/data/test_encoders.py`: `test_a_scaler_takes_rounding_noise_for_a_constant_and_scales_small_real_differences`
holds both rules.
