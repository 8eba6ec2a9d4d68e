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

## Again, after 0.7.0

The suite had grown to 11,600 cases, and `.ci/run` took 28 to 38 minutes. The target is 16. The figures below are seconds of CPU,
of all processes, on a host with a load of 5 to 57.

### What each change gained alone

| Change | Before | After |
|---|---|---|
| The tests of replay went with it | 45,900 recorded seconds in all | 35,700 |
| `test_commits.py` stops at each step against a client in memory. One whole commit goes over HTTP, and must leave the same keys | 1,261 recorded seconds | 62, in one run |
| Each file has a process of its own: 64 tests from four files that connect from pytest, with one collection of the suite | 204 and 175 | 97, in one run. Without that collection, 65 |
| The same, for collection: one process collects all, and each of the others its own file | 47 in each of 24 workers | 414 in all |
| A file of over 300 s runs in parts | The longest took 955 s | No CPU is saved. Parts should take about 300 s at most |
| No search for garbage while pytest collects or ends: four files, with no test run | 5.4 to 5.7 | 3.7 to 3.8 |
| No search for garbage as a command ends, which users gain too: `drumline status` with no cluster, nine alternated runs | 0.32 to 0.60, median 0.42 | 0.26 to 0.35, median 0.31 |

The largest of these was not in the imports, where a review had looked. It ran a few files by themselves, and so could not see it.
A test that connects from pytest's own process is the cluster's program. In a pytest-xdist worker, that program had imported all 500 test modules,
PyTorch and Lightning. So each call looked through all their variables, and workers loaded what it had loaded. Such files were 14,600 of the 35,700 recorded seconds.

pytest-xdist has every worker collect everything, so `tests/support/apart.py` starts the processes and passes their reports on. A scheduler for
pytest-xdist that only divided the slow files came first (995b29b2), and was replaced by it. Hiding other files' modules from a worker was not built:
it would lean on the product's private records, and PyTorch would stay loaded. The fault tests' logs and clean runs, of 11 s each, would now be made for each file, so the first process that needs one makes it for all.

### What was left alone

A fifth of the tests of 13 mixed files took 656 s. The interpreter had 69% of that, and the kernel 20%.

| Idea | Figure | Why not |
|---|---|---|
| Fork daemons and programs from a process that has its imports | Warm parents were 20% of that sample, and commands 12% | A fork cannot take another hash seed, allocator, preloaded library or thread count, which nodes set for their children. The tests would no longer start what users start |
| Lazy imports | A command takes 0.21 s, a node 0.20 and a warm parent 0.75. Apart from NumPy and Polars, no module takes over 30 ms itself | Nothing large is left to put off |
| Poll the status without a command | 7% of that sample | Waiting tests would react sooner, which changes the timing of faults |
| Share more clusters | A cluster's imports take 3.7 s | Nearly all tests that killed only their program were those of replay. Almost all of the rest break a machine |
| An interpreter that was built with `--enable-optimizations`, as Debian's is and pyenv's is not | 78 against 86, and 90 against 97 | The whole suite has not been run on it. `PYTHON=/usr/bin/python3` chooses it for a new `.venv` |
| More workers | | The cores were already busy with 24 |
| Run the other checks elsewhere | `check-versions newest` takes 415 s, in under six minutes, and `check-packaging` 136 s, in one | They end long before the tests |

### The newcomer's command

`scripts/test-core` took 204 s, with 40 to install, as a user without rights on four cores of a busy host. It leaves out the simulator's planted defects,
and the tests of the controllers' records, most of which need etcd.

## After 0.8.0: an even load

`.ci/run` took 33 to 40 minutes, where 0.8.0's took 24 to 26, and in each run some test waited 60 s in vain. The first guess was that the product had become slower. It had, but only a little.
These are seconds of CPU, of all processes, in one run of each release side by side:

| | 0.8.0 | 49438fbc |
|---|---|---|
| Two submitted nights of the recurring example | 61.9 | 64.7 |
| A program of 5,300 tasks, ten queries and three small runs, with its cluster: the median of three | 14.4 | 14.6 |
| `runtime/test_tasks.py` | 39.3 | 43.8 |
| `data/test_methods.py` | 50.5 | 51.5 |
| `data/test_csv.py` | 69.2 | 68.2 |
| `data/engine/test_operators.py` | 191.4 | 197.8 |
| `data/test_expressions.py` | 134.3 | 137.9 |
| `data/test_copies.py` | 55.3 | 61.4 |
| `boosting/test_early_stopping.py` | 73.9 | 76.9 |
| `training/test_training.py` | 48.0 | 50.0 |
| `cli/test_jobs.py` | 135.8 | 136.6 |

Three other things cost time. Their shares of the slow runs are not known, since nothing recorded them then.

- **The host stole time from the virtual machine:** 14% of what it asked for over four hours, and about half for minutes on end.
- New files were missing from `durations.json`, so they started last and whole.
- One test of moves ran into its limit of 600 s.

### Options for the load

Twenty-four files at once had up to 200 threads waiting for 32 cores.

| Option | Verdict |
|---|---|
| Fewer processes | It idles cores beside light files, and heavy ones can still meet |
| Record the cores that each file uses | A file's tests differ as much as files do, and no record knows of the checks beside them or of stolen time |
| Longer waits, or a clock that leaves out the time spent waiting for a core | That would loosen every fault test |
| Hold processes back while many threads are runnable | Threads come in bursts, and may wait for cores that the tests do not use |
| **Hold them back while no core is idle** | Chosen. Stolen time counts against idle time. A process asks between two tests, at most every 10 s. Half of the processes always work, so that others' load cannot stop a run |

The summary now lists each wait that used over half of its time.

### The week's tests

A night of the recurring example starts eight processes in turn before its twentieth step. That takes 26 s on an idle host, with 0.8.0 too, and most of it is imports. No one module stands out.
Two tests gave all eight 60 s, and failed before their first fault. They now wait for three points on the way, 60 s each, and the nodes may use 60 s of CPU in all. They used 19 to 22 s at a load of over 100.
So a night that computes more fails as it did, while one that merely sleeps has up to three times as long.
