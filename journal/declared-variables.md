# Changed variables are declared

**Problem.** A flag such as `is_ready` travels, and what it stands for does not. Up to 0.7.0, Drumline read the source to find such set-ups and repeat them, opened
missing connections, and kept what looked like a loaded model. Each guess had a silent tail: five known issues, after two rounds of patches.

**Options.** Both were built, and run on the 470 tests of this subject.

| | An exact copy of all globals | Changed variables are declared |
|---|---|---|
| Tests that passed unchanged | 380 | 239. Nearly all others got an error |
| A module's flag gave a wrong answer with no error | In 17 tests | In 2, which read a variable that they list in `__per_process__` |

**Choice.** [Declarations](../docs/tasks.md#variables-of-your-modules). A setting and a flag look the same, so only the author can say which it is. The manual's samples and the examples need no line.
The price is one line for a module with a setter or a lazy getter.

**How.** Each variable's digest is noted at the end of its import. The caller marks those that differ and are not declared. A worker accepts a marked value only if an import of its own has made that digest.
Otherwise it withholds the variable (`runtime/variables/withholding.py`).

| What would go wrong | So |
|---|---|
| A stand-in passes `is None` | A module's variable is deleted, a class's raises at its look-up, and a function with such a cell, default or attribute raises when it is called |
| `getattr(m, name, default)`, `vars(m)` and `globals().get` hide a deleted name | They raise too |
| "The worker's value is equal" also holds for an earlier task's connection to another database | Only what imports made counts |
| An import is shown the program's earlier values, among them a flag | Those do not count as made |
| The script's listed flag began with its value at the first call, which may be "done" | It begins as the script's literal |

**Loops.** A checkpoint restores a flag without its set-up too. We first left `__per_process__` out of restores, so that the same two lines would serve.
That [had been a bug before](bugs/per-process-names-were-saved.md): a listed counter of an existing program would silently begin again. Restoring it would silently skip a listed flag's set-up.
So the restore is unchanged, and a loop's change needs `__sent__`, or its set-up goes above the loop. Every checkpoint tests this, since a set-up may first run at an epoch's end.

**Tests.** `tests/runtime/test_declared_variables.py`. The tests of the guesses went with them.
