# A resize multiplied a count that was equal on all ranks

**Found by** an independent check (a model) of the refusal of values that differ by rank.

**How it showed.** Each of two ranks kept `seen += len(batch)`. Resumed with one worker, the run reported 180 rows for 240. A run of one worker gave its whole sum of losses to every new rank.

**Cause.** A value counted as shared if the first and the last old rank agreed on it. Equal shares of rows agree, and so does one rank with itself.

**Fix.** The first step at the new size tells them apart, before any checkpoint. A number is a rank's own if it was a whole multiple of that rank's rows, and grows by the same multiple of its rows in that step. A count of all ranks' rows cannot do so, since the size has changed, unless that grew by the number of epochs. An independent check (a model) found that case, and a number that fits all ranks' rows now passes. After one worker, a number that the loop had changed and that now differs between ranks is their own. We tried that for arrays too, and it refused two sound tests for scratch space and a gradient. Both are refused until `changed` names them, since only the user knows whether the count is later added up or divided by. Checkpoints have each rank's count of rows for this.

Refusing every number that the loop has changed would be sure. It was not chosen, since it refuses `steps += 1` and the manual's own advice to add up what `all_reduce` returns.

It missed counts of validation rows and one worker's arrays, so [the sure rule](a-resize-guessed-which-counts-were-shared.md) replaced it after all.

**Test.** `tests/training/test_resized_counts.py`.
