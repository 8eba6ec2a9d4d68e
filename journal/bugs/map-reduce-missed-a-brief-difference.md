# `map_reduce` missed a value that differed only for a while

**How it showed.** A large array, a new entry or a library's object differed between ranks in one call. The sum then depended on who had computed each piece.

**Cause.** A call digested only the small inputs that the last check had found.

**Fix.** Only a piece that another member computes can be wrong. So that member first shows one digest of all that the function can reach, apart from scratch space, and the owner compares it with its own after its offer.
If they differ, or the state is too large or cannot be pickled, the owner computes those pieces again. Another result stops the run. After an equal one, the owner keeps its batches to itself for 256 calls.
So a difference that the function never reads, such as a list of timings, costs the sharing and refuses nothing. An array counts as scratch space only if changing it before a piece leaves the result alone.

**Cost.** For the nightly model, a walk in each call took 300 µs in a warm loop. Walking only after a name has been rebound takes 64 µs.
With four members and eight pieces each, on a host with more load than cores, 70% of the calls needed the digest. It took 300 µs there, with 280 KB of constant inputs in reach, or 3 to 5% of a member's CPU time. Much of that falls in the wait for the sum.
Median steps in alternate turns took 5.9, 14.6 and 4.74 ms before, and 6.4, 21.4 and 4.88 ms after, with equal weights. The host's load rose from 23 to 59 meanwhile.
At a load near 12, with four pieces each, mean steps took 2.39, 2.35, 2.47 and 2.07 ms before, and 2.71, 2.17, 2.43 and 2.50 ms after. That is about 6% more, which is within the spread.

**Not chosen.** Refusing any difference in reach would stop ordinary trainers. A common trial piece in each call costs a piece, and misses a table's rows that the trial does not index.

**Test.** `test_an_input_that_differs_for_one_call_gives_each_ranks_own_sum_or_stops_the_run` and the two after it.
