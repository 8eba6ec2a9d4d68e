# A resize guessed which counts were shared, and missed schedules

**Found by** a review of the known issues (a model).

**How it showed.** After a resume from two workers to one, a count of validation rows was too low, and a rate of `1 - step / 12` went negative. Neither gave an error.

**Cause.** A number that was equal on all ranks passed as shared, unless it [looked like a count of rows](a-resize-multiplied-an-equal-count.md). Only PyTorch's schedulers were known to count steps.

**Fix.** `steps += 1` and `batches += 1` have the same values, and only the user knows which is added up later. So `changed` must name every number outside the model that the loop has changed. The probing of the first step, and the checkpoint's count of rows, are gone. If the rows in a step change, `"schedule"` is needed whenever the user's code reads an attribute `step`.

At first every tracked array counted as the model. An independent check (a model) tracked its count of rows, and got 1,200 for 800. One that holds only whole numbers must now be named.

**Cost.** Most resumes with other workers are refused once for their names, and once more for `"schedule"`, even if the loop only logs the step. About 25 of our tests had to name more.

**Still open.** The refusal of a shared count has an expected failure. A tracked sum of fractions has [its own entry](a-resize-doubled-a-tracked-sum.md).

**Test.** `tests/training/test_resized_counts.py`.
