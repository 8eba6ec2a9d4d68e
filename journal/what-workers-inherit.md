# What workers inherit from the program

Workers import the user's modules from their source. A program also changes its folder, and assigns to its modules, between calls.
Each call therefore names a *setting*: the folder, and the differences between each module's variables and what its import left. A setting travels like a function,
once to each worker, and the lineage keeps it, so a task that runs again sees what it first saw.

| Option | Why it lost |
|---|---|
| Refuse a call after an assignment | The right answer can be known, and sweeps are written this way |
| Send every variable of every module | It would replace what a module finds out about its own process, such as its host or a temporary folder |
| Give modules a class with `__setattr__` | It misses `CONFIG["rate"] = x`, and a module's own `global` |
| Read the values when a worker imports the module | Tasks that were queued in a loop would all see the last value |
| **Compare by identity at each call** | Chosen |

A module is imported on a worker under the differences that its import saw in the program, so `from settings import RATE` copies the same value in both.
State that a module keeps for its own process stays behind, because a worker that inherited `ready = True` would skip its own set-up, and one that inherited a counter would
repeat ids. Telling that by private names alone [failed](bugs/process-state-was-cloned.md). It is now told by the module's code, which reads such state before it sets it, while a setter only sets. Code that an import adds to a registry
stays behind, because the worker's own import adds it again.

The comparison reads every variable of the user's modules at each `remote` call of a function or class, and not at an actor's methods. That took 52 µs for 21 modules with 800 variables in all (the best of five runs of `timeit`, on a busy host). It stops at 2,000 entries
for a variable, at arrays of 256 KiB, and at libraries' objects. [The manual](../docs/tasks.md#variables-of-your-modules) lists what that misses.
