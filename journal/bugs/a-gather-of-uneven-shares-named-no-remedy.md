# A gather of uneven shares named no remedy

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** `self.all_gather` of a value for each validation row ended the run with "received 204 bytes for a tensor of [50]", if the rows did not divide by the workers.

**Cause.** That call stacks equal tensors. Lightning's own sampler repeats rows to make them so, and we never repeat a row.

**Fix.** Uneven tensors cannot be stacked, and padding would change a metric, so the call still raises. The message and the manual say what to write. It stays a known issue, since a program can pass on nights whose rows divide.

**Test.** `tests/training/test_lightning_going_on.py::test_a_gather_of_uneven_shares_says_what_to_write`
