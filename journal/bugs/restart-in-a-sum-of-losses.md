# A restart ends a run that is adding up several batches' losses

**Found by** an earlier check. Which one is not recorded.

**How it showed.** A loop kept `total = total + loss` for one later `backward`. After a restart in the middle, the run ended with an error.

**Cause.** The sum holds the graph of its batches, and PyTorch cannot save a graph.

**Fix.** None, for lack of time. A checkpoint would have to wait until no rank holds such a sum, and that was not tried. Calling `backward` for each batch gives the same gradient, and restarts.

**Test.** `test_a_sum_of_losses_outlasts_a_restart`, which is expected to fail.
