# Two faults in the checks of an accumulation

An independent check (a model) compared accumulating loops with one process.

- The refusal of an unweighted accumulation asks for two edits. A loop that made only one, `weighted=True`, counted all ranks equally without a word. That is now refused in a run that has never read `gang.batch_weight`.
- Once a loss had had a weight of zero, the check for NaN ran in every later batch without rows, though `weigh_by_rows` leaves such a rank out. So it ended sound Lightning runs
  with two optimisers or a `GradientAccumulationScheduler`. A wrapper with that hook is no longer checked.

The manual also promised one process's steps under Lightning for any loss. That holds for a mean over rows, so it now says how to write a mean by class weights or tokens as one.
