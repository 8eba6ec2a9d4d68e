# A clamp through NumPy left a table unclipped

**Found by** an independent check of [an earlier fix](tables-missed-clamps-and-schedules.md) (a model).

**How it showed.** `torch.from_numpy(grad.numpy()).clamp_()` clipped every gradient but the table's, with no error.

**Cause.** PyTorch writes to a read-only array, and the new tensor has a counter of its own.

**Fix.** The anchor's array has a negative stride, which PyTorch's ways of taking an array refuse. Its error does not name the table, so the usual way, `from_numpy`, is wrapped and gives a counted view. The compiler crashed on that wrapper, as an independent check (a model) found, so it is left out of graphs. DLPack is refused. The cost is that `torch.tensor` of that one array needs `.copy()`. Refusing `numpy()` would have stopped loops that log gradients.

**Test.** `test_what_cannot_reach_a_table_is_refused` and the test after it.
