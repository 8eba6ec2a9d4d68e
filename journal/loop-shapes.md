# Restoring a loop's shapes, not refusing them

A loop that waits for its batches inside an expression, or keeps a constant beside a counter, could either be saved less
often or be restored. Both are common, so they are restored: see [operands](bugs/operands-of-a-waiting-call.md) and
[constants](bugs/constants-beside-a-counter.md). Only a frame that waits in something other than a call, `for` or
`yield from` became an obstacle.

`python -m tests.training.loops 0 500` tried generated programs with these shapes, each with and without a fault.

| Python | Same bits | Differ in silence | Resume refused, as the run had said | Saved less often |
|---|---|---|---|---|
| 3.11 | 483 | 0 | 17 | 212 |
| 3.14, without PyTorch | 483 | 0 | 17 | 237 |

The generator favours state that cannot be saved, which is why so many are saved less often. Release 0.4.0 also names an
obstacle in each of those 212. It was not run on Python 3.14, where `itertools` objects cannot be pickled.
