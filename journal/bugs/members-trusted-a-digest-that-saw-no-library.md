# A sum depended on which member had computed a piece

**Found by** reading the manual of 0.8.0, which admitted it.

**Symptom.** A function read a library's global, a variable of the environment or a file by a relative path, and that came to differ between ranks after one of the sampled checks. Its sums then depended on timing, with no error.

**Cause.** A member trusts another's result for its piece if both have one digest of what the function reaches. That digest passed over libraries and the process. Helpers had [the stricter rule](helpers-kept-hidden-state.md) already.

**Fix.** Both now go by one rule. If the function reaches a library whose state cannot be read, the digest is unknown: the owner computes such a piece again, compares, and then keeps its pieces for 256 calls.
For the known libraries the digest has their settings and the names that the function uses, the working folder, and the environment if it reaches `os`. Members that share pieces are on one node, so one path is one file.
Running the helpers' cases against the digest also showed that it missed an enum's methods.

**Cost.** A function that uses SciPy or Polars, say, no longer gains from sharing under a slow member. [The piece loop's entry](../piece-loop.md#what-the-fixes-cost) has the digest's time.

**What is left.** Between two checks the digest still misses a cached result that one rank changes in place, and what only a system call shows, such as `os.getpid()`.

**Tests.** `test_no_other_member_has_the_digest_of_a_function_that_would_give_another_result` in `tests/training/test_helpers.py`, and the cases `global` and `variable` in `test_map_reduce_edges.py`.
