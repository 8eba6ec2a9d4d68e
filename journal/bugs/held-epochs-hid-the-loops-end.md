# A variable that held the epochs hid the loop's end

**Found by** an independent check of the gang (a model).

**How it showed.** With `bar = tqdm(gang.epochs(n))` and a `break`, a sound run failed the comparison of models, both replicas ran
the code below the loop, and a resume took values from below the loop.

**Cause.** The end was noticed only when the generator was closed, and the variable kept it open.

**Fix.** `gang.epochs` returns an object that makes a generator for each `for` and does not hold it. A second `for` takes the
epochs up again. Where a variable holds the generator itself, as through `enumerate` or `next`, the end still cannot be seen. Then
the final comparison of models is skipped and a resume is refused. Both replicas may still run the code below such a loop.

**Test.** `tests/training/test_leaving_the_loop.py`.
