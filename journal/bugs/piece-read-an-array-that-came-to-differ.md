# A piece's result depended on who computed it

**How it showed.** A known issue of 0.5.0: an untracked array that `map_reduce`'s function reads came to differ between two checks.

**Cause.** Only tracked NumPy floats were compared, and only as they were at a snapshot.

**Fix.** A check finds the arrays, tensors and floats that the function reads, by changing many at once and halving. Every call adds them to running digests,
after the node's offer, and the ranks compare those before a snapshot is saved. So a difference in a single call is caught.
With the nightly model's nine arrays, that takes 15 to 25 µs of CPU time in a call on a loaded host, beside 700 for a step of one piece and 5,000 for one of eight.
Whole steps of one piece took 694, 945 and 829 µs in 0.5.0, and 752, 784 and 693 now. A function's first call takes about 12 ms longer.

Two designs lost on paper. To share a piece only between members whose digests agree, the owner must have arrived, and a late member would again hold up its node.
To compare all that the function can reach would refuse a trainer that holds its own timings.

**Test.** `test_what_the_function_reads_may_not_come_to_differ_between_two_checks`.
