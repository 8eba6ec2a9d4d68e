# Flags that say "set up"

**The problem.** Since [a call starts with a copy of everything](what-workers-inherit.md), the flag in `if not is_ready: ...` travels, and what it guards may not. The worker then skips its set-up.
0.5.0 told such flags from settings by reading the source. We looked for a refusal that names `__per_process__`, judges nothing from source, and lets `settings.DEBUG = True` and `configure(verbose=True)` pass.

**We found none, and changed no code.** The bug stays in [the known issues](../docs/known-issues.md), with its expected failure in `tests/runtime/test_variables.py`.

## What was measured

Each program has a module with `flag = False`. It calls the module's functions, which set the flag, and then runs one task, whose right answer is 2. Each ran once on each version.

| | The module | 0.5.0 | Now |
|---|---|---|---|
| 1 | The flag guards setting `decimal`'s precision | 2 | **28, silently** |
| 2 | `configure(True)` sets the flag, which is a setting | 2 | 2 |
| 3 | The flag guards opening a connection, which the task uses under `if db` | 2 | **0, silently** |
| 4 | `configure(True)` sets the flag, and `db = db or connect()` opens the connection | 2 | 2 |
| 5 | `configure(True)` sets the flag and opens the connection | 2 | 2 |
| 6 | The flag guards opening a connection, which the task just uses | 2 | An error that names `__per_process__` |
| 7 | The flag guards making another object that cannot be pickled | 2 | An error that names `__per_process__` |
| 8 | The flag guards filling a dict that is listed in `__per_process__`, and is not listed itself | 2 | **0, silently** |
| 9 | The flag guards appending to a plain list | 2 | 2 |
| 10 | As 1, with the flag listed | 2 | 2 |

**The copies of 1 and 2 have equal digests for all their data, and so have those of 3, 4, 5 and 6.** Only their functions differ.
So any rule that looks at the variables at the call and refuses 1 also refuses 2, and any that refuses 3 also refuses 4 and 5.

## The options

None was built. The verdicts follow from the table.

| Rule | Why not |
|---|---|
| Refuse a bool that has changed since the import | It refuses 2, 4, 5 and 9 |
| Only if the module's own code changed it, and no assignment from outside | It lets `settings.DEBUG = True` pass, and still refuses those four |
| Only beside a connection or a listed value that the program has made since the import | This was our first hope, since both facts are known. It refuses 4 and 5, and the manual's own `model` in a module that also has a switch. It misses 1 |
| The same, but only when a task reads the flag | The tasks of 4 and 5 read it. No stand-in can notice `flag is True` either |
| Only if one call set both the flag and the connection | It refuses 5 and misses 1, and the program's calls would have to be traced |
| Give the worker a stand-in that raises, in place of the connection's `None` | It closes 3, but refuses 4, and every module that opens its connection under `if db is None` |
| Leave such a flag behind, without refusing | 4 and 5 then lose their setting silently, which is the same harm in more programs |
| Judge by the flag's name | A guess, as the source was |
| Compare libraries' state between the program and the worker | Each library needs its own code, and a native one may show nothing. It would not tell whether a flag has anything to do with a difference |
| Trace the program, and refuse a flag that one call has read and then flipped | It alone separates 1, 3 and 8 from 2, 4 and 5. But it refuses 9 and "warn once", which are right today. It needs the bytecode to see which name an instruction reads, and on Python 3.11 a trace function, which debuggers and coverage tools also want |

## What is left to try

The last rule can be narrowed: refuse only if that call also made a connection, changed a listed value or called into a library. The first two would close 3 and 8.
The third is needed for 1, and again hits a table that a library loads behind a flag. Measure its refusals on real modules, and the cost of the tracing, before building it.
