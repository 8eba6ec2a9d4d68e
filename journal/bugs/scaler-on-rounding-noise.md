# A scaler magnified a column of rounding noise

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A column of differences that were all about 1e-14 scaled a later 0.01 to 1.5e12.

**Cause.** Noise around any other value is tiny beside that value, and is taken for a constant. Around 0 there is nothing to compare it with.

**Fix.** We first held that none was possible, since noise has the bytes of a signal in small units. Mostly it has not: what rounding leaves of a difference has few binary digits, and a measurement has all. So `fit` refuses a column below 2⁻¹⁰ in which most values other than 0 have at most 20 digits, or 7 in a Float32. It does not take it for a constant, since a faint signal from an integer converter looks the same. Only such tiny columns cost a second pass. A job or a stated version of an earlier release fits as before.

Noise that was multiplied or divided afterwards has all its digits. Two more tests were tried on `((a + b) - a - b) / a`, and neither tells it from a signal:

| Test | Result |
|---|---|
| Refuse a column within a few roundings of 0 | The share is within 2, but in percent within 175. As a Float32 in parts per million it reaches 0.2. Real values of 1e-20 would be refused |
| Refuse a huge result of `transform` | A later 0.01 gives 9e13, but in a Float32 only 2e5, as a real outlier may. The refusal would come after the training |

scikit-learn's `StandardScaler` gives the same numbers. It is an expected failure in `tests/data/test_open_bugs.py`.

**Test.** `tests/data/test_encoders.py`: `test_a_scaler_refuses_what_may_be_rounding_noise_around_zero`.

**Later.** Noise that was multiplied or divided has all its digits, so counting them missed it. Now every float column whose values are all below 2^-10 is refused, and the second pass is gone.
