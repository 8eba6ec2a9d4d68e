# One script in each process

**Problem.** An independent check (a model) found twelve ways for a step or a task to get other values than its program meant, all with exit code 0. Each pickle made its own copy of the script's globals, and each value filled its classes again.

| Option | Outcome |
|---|---|
| Mend each case | Earlier rounds did, and left two switches, new ids for a stored call's classes, and as many bugs |
| Run the script's top in each step | It runs code again unasked, and `date.today()` would differ between steps. It does nothing for tasks |
| One stored image of the whole script | Every task would compare and carry every global. The calls of one step need one image each |
| Classes by name in every value | Another script's checkpoint would get this script's class of that name |
| **[Four rules](../docs/internals/workers.md#four-rules)** | Chosen |

A first patch for those rules changed two kinds of program in silence, and left four holes.

| Case | What was done |
|---|---|
| A sweep sets `Config.rate` before each `dl.put(Config())` | Refused. 0.8.0 froze the class in the value, and plain Python gives the last rate to all, so either answer is wrong for someone. A global that a method reads follows the call, since that was the bug |
| An actor and its argument's methods use one variable, which the caller changes | Refused. A method's arguments bring a definition, whose variables the actor compares with those that it was given |
| Only the argument's code uses it | It comes anew with each call, as for a task. Keeping it until the caller changed it missed a reset to an equal value |
| A returned function changes its copy of a variable | Refused. Joining it to the receiver's variables lost what a task had fitted into a global. Joining only equal values would change a sweep over a dict in silence. Frozen lists and dicts would miss nested and other objects |
| `__subclasses__`, and the members of the script's enums | Sent. Subclasses go along only if the user's code has that word, since one may be large or unpicklable |
| Writes to the script's `np.memmap` | Refused. Reopening the file would fail on hosts that lack it, also for programs that only read |

Only a step that takes results is stored with the script's small classes, and only with those that derive from no library's. Otherwise every step would import PyTorch if one of them is a layer.

cloudpickle's table of classes is replaced by an object that picks a table by a context variable. Swapping its contents, as the first patch did, showed a stored call's classes to other threads. Polars pickles an expression's function with cloudpickle itself, so a table of our own would not do.

**Cost.** Microseconds of CPU for a call, in the program and the worker together, on a busy machine. Medians of three to six alternating runs.

| Call | 0.8.0 | Now |
|---|---|---|
| No arguments | 77 | 80 |
| A `put` of the script's class | 214 | 227 |
| An instance as the argument | 285 | 321 |
| Two tasks in turn that share a class | 789 | 254 |

**Test of the kind.** `tests/steps/test_generated_scripts.py` runs seeded programs in one process, through tasks and through steps. `SCRIPT_SEEDS=12` passed. It showed one thing that stays, by rule 1: a returned function's copy of a list may be changed unrefused, if the receiving task knows that list only by another name.

**Left open: a change to a value from `functools.cache` stays on its worker.** The task that loads the value may change it at once, so only a wrapper around the cached function could watch it. Clearing a changed cache would reset a cached generator or session in silence, and refusing would end programs whose client or tokenizer fills itself. Clearing every cache after each task would load the model for each. None was built.
