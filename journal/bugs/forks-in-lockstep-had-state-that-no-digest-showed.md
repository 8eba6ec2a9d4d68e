# Forks in lockstep had state that no digest showed

**Who found it.** An independent check (a model), within a quarter of an hour of the first version, and before any release.

**How it showed.** Other bits in each run, with exit code 0, in four ways:

- One `torch.autocast` block spanned an epoch. A fork that took no piece in its first step filled the cache of cast weights later, from newer weights.
- The function read an open file with `pread`, and got what the fork's sink held.
- It read a mapped file, which the member had yet to write when a fork began.
- It read a name that had once been its scratch space, and that the loop now assigned.

**Cause.** The digest had all that a helper is sent. We had left out the helpers' probe, and their wait for the member, thinking that a fork which runs the loop has the hidden state too.

**Fix.** Each process runs the probe in each call, and its answer is part of the digest. The kernel lets no inherited descriptor be read.
A fork waits for the member if the function reaches memory outside the digest. Scratch space that the loop changes stays in the digest from then on.
The probe still missed a cached weight that few rows use, so a call inside `autocast` or `parametrize.cached` has no forks.

**Test.** `test_the_probe_finds_what_no_digest_shows`, `test_pytorch_has_the_bits_of_one_slot` and `test_a_file_that_the_function_reads_is_the_members` in `tests/training/test_lockstep.py`, and `tests/training/test_fingerprint.py`.
