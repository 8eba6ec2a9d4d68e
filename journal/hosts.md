# What Drumline assumes of its host

Each of these held on the machine where the code was written, and failed on ordinary others.

| Assumption | Where it failed | Now |
|---|---|---|
| `os` has `pidfd_open` and `memfd_create` | A Python built for older systems, such as conda-forge's. No node started | Both go through libc, on every Python, so there is one path to test. `pidfd_open` makes the oldest kernel 5.3, not the 4.17 that the docs gave |
| The cores and memory are the machine's, or the top control group's | Slurm and systemd put the limit on the process's own group or one above it. A CPU quota was ignored | The least of every group up to the root, in both versions |
| The soft limit on open files is enough | A program has a socket for each worker | Raised to the hard limit on connecting, and again for each worker, since a library may lower it |
| Two host names are two machines | Containers on one kernel took both copies of a checkpoint | The kernel's boot id alone names a machine |
| The first controller's name resolves | A stopped pod loses its name | Any controller's will do |

## Dependency floors

The floors were the releases that were newest when they were written, which kept Drumline out of any environment with an
older NumPy. We installed a guess at each floor, ran tests, and raised what failed. Releases below the guesses were not tried.

| Tried | Result | Floor |
|---|---|---|
| NumPy 1.26 | It has no `bitwise_count`, which the CSV splitter uses | 2.0 |
| etcd3gw 2.4 | Its client takes no `session` | 2.6 |
| cryptography | Encryption uses `encrypt_into` | 47 |
| PyArrow 19 | It had passed a sample of the tests, so we expected it to do. It aborted the process in one test of Parquet, and failed 71 of the 217 tests of the newer reader | |
| PyArrow 21, 24 and 25 | 67, 59 and 38 failed. Some cannot write the tests' files, but all refuse a sound file with a null in a column of fixed-size lists, such as a missing embedding | 26, which passes all |

We could have kept PyArrow 19 by skipping those tests, and left its users to be told that a sound file is damaged. Polars stays
within one minor version, because shuffles depend on its hashes.

CI asks `uv` for the lowest releases that `pyproject.toml` allows, so there is no second list of floors to go stale. The
lock file is a plain list of pins, not `uv.lock`: pip reads it as constraints, and it names no registry.

The first run on conda-forge's Python 3.15 showed that the identity of a source depended on the `repr` of an
`OrderedDict`, which differs from 3.11's.
