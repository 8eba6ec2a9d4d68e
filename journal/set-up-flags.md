# Flags that say "set up"

**The problem.** Since [a call starts with a copy of everything](what-workers-inherit.md), the flag in `if not is_ready: ...` travels, and what it guards may not. The worker then skips its set-up.
0.5.0 told such flags from settings by reading the source. We looked for a refusal that names `__per_process__`, judges nothing from source, and lets `settings.DEBUG = True` and `configure(verbose=True)` pass.

**We found none.** The values alone cannot tell a flag from a setting, as the first table shows. A right answer matters more than judging nothing from source, so
[what we built](#what-we-built) reads it. Unlike in 0.5.0, the source never decides which values travel: all do. It only decides what else a worker runs.

## What was measured

Each program has a module with `flag = False`. It calls the module's functions, which set the flag, and then runs one task, whose right answer is 2. Each ran once on each version.

| | The module | 0.5.0 | With the copy alone |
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

## What we built

A flag is a variable that an `if` tests and that the code behind that `if` sets to a constant. Given that, there were four ways.

| Way | Verdict |
|---|---|
| The flag, and what its code changed, start as the import left them | Not built. A task that only reads the table of program 9, and never calls its loader, would find it empty, silently. That is right with the copy alone |
| Workers call the function as they import the module | Not built. They would run code that no task reaches, and the rest of the function too |
| A stand-in for the flag, which knows who tests it | Not built. `flag is True` and `json.dumps` would go wrong in programs that are right |
| Everything travels. A worker that comes to the test runs the guarded code alone, once, and then puts back all variables that had travelled | Chosen. Data always equals the program's, or the call is refused. Only what could not travel is new |

All ten programs now give 2 in tasks, nested tasks, actors, queries and gangs, and a warning that the program gave is not given again (`tests/runtime/test_set_ups.py`).

We read the syntax tree, not the bytecode, since the guarded code has to be compiled by itself, and the tree is the same in each Python version.
A function gets the extra call before its test only on a worker that has inherited a set flag. All other code is untouched.

- A list or count that set-up adds to begins as the import left it, or a library would be given each entry twice. If the result is not the program's, the call is refused.
- The global random generators are put back. A resumed run comes to the test at a later step, where a seed would change its numbers.
- Code that takes arguments is not repeated, since the program's are unknown. Nor is code that is seen to write files: a second `rmtree` would lose tasks' output.
  The copy stands if such code only filled variables that travelled. Otherwise the call is refused.

## Checkpoints

A test of resumes showed the same fault there: a checkpoint brought back a flag that the loop had set, even a listed one, without the library's setting.
A restore now repeats each set-up whose flag it has set, if that acts on a library. It does so at once, since the old process had come to the test, and since other code for a function would count as an edit.
It leaves out, and does not refuse, one that uses locals or mentions a model or an array. Most of those, such as freezing a layer once, change only what the checkpoint holds.

## Cost and reach

The search takes 10 to 40 microseconds of CPU a line, and 21 ms for the nightly job, which has no flag. At first each worker searched. Now the program does, once, and says which modules have any.
In 331,000 lines of Python's library, PyTorch and Matplotlib it found 12 tests. Two were switches that an `except` turns off, which no longer count.

## Wrong guesses

- The first version knew only modules. A remote function can travel by value with copies of its globals, as the script's do, and still skipped its set-up.
- We meant to cover `self.is_ready` in every object. A layer that initialises itself from its first batch would then be refused, so only an object that its own module makes at the top counts.

## What an independent check (a model) changed

It found [destroyed files](bugs/repeated-set-up-destroyed-files.md) and [a lost connection](bugs/resume-restored-a-flag-without-its-connection.md).
It also found two ordinary programs that 0.5.0 ran and that were refused: `setup_logging(level)`, and a message by `sys.stderr.write`. No result depends on logging, so it is now set up with the worker's own arguments.

An insert behind a flag happens again on a worker in 0.5.0 too (measured: two rows in each version). `execute` may as well fill a temporary table that each connection needs, so this is now a limit.

It considered refusing whatever is not recognised, and did not build that. `if model is None: model = load(path)` has a computed flag, takes an argument and keeps a library call's result, just as the open cases do.
At a restart, `if not plotted: plt.plot(losses)` looks like a library's setting from a local, and its run could never go on.
Repeating every set-up with the worker's arguments would turn today's refusals into silent differences wherever those are not the program's.

## What is still open

Flags in closures and other objects, and a library's setting that is made from arguments by a call whose result is kept. Both have an expected failure, and so has a set-up that a restore leaves out.
