# The time that CI takes

## The problem

`.ci/run` took 1,897 to 2,003 s on 32 cores, and runs at least twice for each landing. The target is 900 s, with no test dropped and no fault test changed.

## Where the time went

| Cause | Evidence | Change |
|---|---|---|
| Eleven workers on 32 cores | The tests add up to about 17,000 s under load, and a test keeps a little more than one core busy | Three workers for every four cores |
| Files with many tests went first, so long fault files came last | Replayed on 24 workers, the measured files take 799 s in that order and 723 s with the slowest first. By size they take 908 s | The slowest go first, from `tests/support/durations.json` |
| OpenBLAS's idle threads spin after NumPy's import | 1.6 s of CPU for each program on 32 cores, against 0.1 s | The tests set `OPENBLAS_THREAD_TIMEOUT`. The number of threads stays |
| pip compiled every module on one core | The install took 132 s, with 120 s of CPU | `compileall` on every core |
| Each command that a test started copied pytest's process, because of a `preexec_fn` | 85 ms of CPU for each, against 1 ms. This came after the result below | pytest itself heeds Ctrl-C, so its children need no such function |
| The linters, packaging and the two version checks came before the tests, or one after another | | They run beside the tests |

## What more workers showed

A first run with 26 workers, at a load of over 100, took 773 s and failed three tests. One was [a race in the product](bugs/then-slipped-past-its-refusal.md).
One killed a machine that was dead already, and passed only while its processes had not been reaped. In the third, a controller vanished with nothing in its log.
Process ids came round about once a minute, and the fixtures signalled dead machines by their old ids, so another test may have killed it. That was not proved. The fixtures now check a process's start first.

## Result

At 5ac3d328, in a fresh clone on 32 idle cores, `.ci/run` took 1,003 s: 80 to install and 911 for 8,800 tests. That misses the target by 103 s.
All cores were busy throughout, a quarter of them in the kernel, so more workers cannot help. What is left is to use less CPU. These were seen but not tried:

- Each `drumline status` that a waiting test polls starts Python anew, for 0.35 s.
- Each fresh node imports NumPy and Polars, for 0.7 s, and PyTorch for 3 s more if the test needs it.
- A test that connects from pytest's own process copies the variables of all test modules with its calls. One such test of many tasks takes 159 s, against 60 s with 0.5.0.
