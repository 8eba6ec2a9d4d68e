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
Code that an import adds to a registry stays behind, because the worker's own import adds it again.

## Settings and state

A worker that inherits `ready = True` skips its own set-up, and one that inherits a counter repeats ids. But `configure(rate=2)` must arrive.
Both are a module's function changing the module's variable. They differ in whether the worker runs that function too.

| Option | Why it lost |
|---|---|
| Go by private names, empty defaults and the order of reads in the bytecode | It [failed](bugs/process-state-was-cloned.md) [twice](bugs/a-modules-cache-reaches-workers.md). Setters that check their input were dropped, and counters that start at 1 were cloned |
| Send only what code outside the module changes, and refuse a worker that reads the rest | A cache's first read is such a read. Seeing who changes a dict also needs a hook on every call in the program |
| Repeat the program's calls on each worker | They write files, and call `train` |
| Work out what the function that is sent can reach | Registries, callbacks and later calls of an actor hide most of it |
| **Send the value, and take it back when the worker calls a function that keeps it** | Chosen |

So the call is observed. On a worker, each keeper has one more line at its top until its first call, and the program's own code is never touched.
Keepers are found in the source: the functions that change the variable, and those that look at it before they call one. A variable has none if
nothing looks before it writes, or if the script assigns it or hands a value to a setter. That lets `DEVICE = "cpu"` outlast a getter with a lazy default.
A keeper in the script travels whole and cannot be watched, so its variable stays behind once it has been sent.

Finding keepers is still a reading of code. One that is missed leaves a worker with the program's value, as a forked child would be. One too many leaves it with
the module's own, but only if it calls that function. Reruns and resumes count a variable if a function names it and no keeper is reached.

## Cost

The comparison reads every variable of the user's modules at each `remote` call of a function or class, and not at an actor's methods. That took 52 µs for 21 modules with 800 variables in all (the best of five runs of `timeit`, on a busy host). It stops at 2,000 entries
for a variable, and at libraries' objects. It samples an array over 256 KiB, and hashes it only for a query, a gang, an actor or a function's first call. [The manual](../docs/tasks.md#variables-of-your-modules) lists what that misses.
