# A value stayed new on a guess

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** A resume took another label column from `LABEL_KEY` unasked. A restart took a newer cut-off time from a file. A version number changed at a restart if set-up printed `gang.generation`. An edit from `2**46` to `2**47` passed.

**Cause.** Credentials were told by a word anywhere in a name, clock readings and addresses by their size, and the generation by how far a number had risen.

**Fix.** Each exemption needs evidence. A time must lie within each start's own span of the clock, or the same distance after it. An address must be mapped in its process. A number must equal the generation at both starts, and set-up must have assigned from it, not just printed or tested it. A subclass of `int` told a copy exactly, but msgspec refused to encode it, so it was taken out again. Credentials go by listed names, and a text that holds one must be equal apart from it. `*_TOKEN` counts only in the environment, because of `pad_token`. The program prints what stayed new. The cost is that `gang.generation + 1` now gets its first value back.

**Test.** `tests/training/test_what_stays_new.py`.
