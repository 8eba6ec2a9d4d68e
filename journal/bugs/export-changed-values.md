# An export changed values, or crashed

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `.npz` rounded 2**63 + 1, and dropped masks and labels. `.pkl` crashed on a class of the program's own, which a
later check found.

**Cause.** Values were left to `np.asarray`, and classes to `pickle`.

**Fix.** `.npz` and `.pt` refuse such values, and `.pkl` is written with cloudpickle. A third check added Polars' structs and `Int128`, NumPy's bytes and long doubles, which are refused too, and big-endian arrays, which are converted. The check's script still fails for a lone `np.bytes_`: NumPy's own pickle drops its last zeros, as its arrays do, so the checkpoint never had them.

**Test.** `tests/cli/test_exports.py`.
