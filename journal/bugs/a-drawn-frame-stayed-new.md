# A frame or a long list of tuples that set-up drew stayed new

**Found by** a review of the known issues (a model).

**How it showed.** Set-up drew a data frame, or 100,000 pairs, without a seed. After a restart the loop went on with other values.

**Cause.** What differs at every start and cannot be looked into passed as a client would.

**Fix.** A Polars or pandas frame of up to 64 KiB gets its first rows back in place. Frames take only the room that other values leave. A long list of plain tuples is refused, like any large array.

**Tried and undone.** We refused large frames too. But two equal frames with texts have other digests if their chunks are cut differently, in Polars and in Arrow, so that ended sound runs. It needs a digest by rows, beside the one that stored runs have, for which there was no time. Another library's object cannot be told from a client.

**Test.** `tests/training/test_first_set_up.py`. The expected failures are in `test_open_state_bugs.py`.
