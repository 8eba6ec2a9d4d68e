# A table ignored PyTorch's optimiser

**How it showed.** A table learnt from gradients that `zero_grad` had dropped, in skipped steps, unclipped, and once for each batch of an accumulation. Adam's count also moved while it was frozen or unused.

**Cause.** It took every backward pass at the step's end, whatever became of the other gradients.

**Fix.** The anchor's gradient holds a tiny mark. If that is cleared, the rows' gradients are dropped. If it is otherwise written to, or outlasts its batch, the run is refused. The table steps with the optimiser that holds the anchor.
`average_gradients` still sends the update at once, since waiting would cost every step a second round trip, so a skip after it is refused. Clipping would need that round trip for the norm, and accumulation would need gradients in checkpoints. Neither is built.

**Tests.** `tests/training/tables/test_table_gradients.py`. Clipping is expected to fail in `tests/training/test_open_trainer_bugs.py`.
