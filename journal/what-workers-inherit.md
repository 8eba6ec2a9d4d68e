# What workers inherit from the program

## Since 0.6.0: a copy of everything

**The problem.** 0.5.0 sent only what had changed since a module's import, and read the source to tell settings from state. Five known issues were wrong guesses of that reading.
Two more silent results followed from its manual: a task kept the first value of a script's global, and `RATE=0.5 python train.py` trained with the default, since an import's own values never travelled.

**The contract** is in [the manual](../docs/tasks.md#variables-of-your-modules): everything travels, and the program states what must not.

| Question | Options that lost | Chosen |
|---|---|---|
| How the copy is cut | One pickle for all keeps sharing, but every worker must then import every module, PyTorch included, and each change sends all again | A pickle for each variable. Those whose pickles meet the same object form a group with one pickle. A worker fetches a module's sheet when it imports the module |
| How a worker takes it | Rebinding every variable cuts ties to libraries (a handler on its logger, `argparse.SUPPRESS`), and sends a table that the import loads to every worker | The worker pickles its own value, and keeps it if the digest is equal. Sets are pickled sorted, so that this holds across hash seeds |
| What cannot be pickled | Refusing the call hits every module with a client. Leaving the whole variable behind loses `config.rate` beside `config.lock` | A hole in the pickle, which the worker fills from the same place in its own value, or with a stand-in that raises when used |
| What a task leaves behind | Keeping it is quick for lazy caches, but makes results depend on placement | It is undone before the next task. A lazy cache needs one line |
| What an import on a worker sees | The call's values make a registry refuse its own entry as a duplicate | The small values that it saw in the program. The call's come afterwards |
| A flag that says "set up" | The prototype refused flags that a module's function flips, which reads bytecode | It travels, and workers [make up for the set-up](set-up-flags.md) |
| A call at the top of an imported module | Refusing any call during a worker's import breaks a module that collects its vocabulary at its top | That module's code goes by value, like the script's. Only a worker's import of it is refused |

**Seeing changes.** Pickling at each call would take 67 ms for a dict of 200,000 entries. So a watch keeps the objects that the pickler met, and compares the addresses of all that they refer to, with one call of `gc.get_referents`.
That is exact for small Python values and arrays. Large ones and native objects are compared in full at a burst's first two calls, at each further call while they keep changing, and at the next `get`, which raises if it finds a change that calls may have missed.
A budget of time was rejected, since the same program would then be right on one night and refused on the next.
A worker cannot refuse, so it looks in full after a function's first two runs and after any that changed something, and otherwise within 5% of its time.

**Wrong guesses.** The first version passed over empty `__dict__`s, and lost the first attribute that a setter gave an object. A cached function was reused after another definition had refilled the class that both share.
cloudpickle also refills a class when an instance comes back to the program, which froze the globals of the program's own methods, so a class now keeps its state where it was defined.

**Rates.** No-op tasks a second in bursts of 2,000, on one node of 3 slots. The two releases ran alternately, three times, on a host with a load of about 30, so the spread is wide.

| The program's modules | 0.5.0 | Now | Ratio of medians | One call at a time, medians |
|---|---|---|---|---|
| None | 40,100, 25,700, 23,500 | 30,600, 27,100, 26,100 | 1.06 | 3,090 and 3,570 |
| 21, with 800 variables | 7,400, 7,100, 5,400 | 13,300, 12,200, 10,700 | 1.71 | 2,350 and 2,760 |
| The same, and one variable changes at each call | 1,600, 1,830, 2,040 | 1,940, 1,200, 1,660 | 0.91 | 2,220 and 2,500 |
| A dict of 200,000 entries and an array of 8 MB | 24,300, 18,500, 20,600 | 18,600, 20,200, 19,000 | 0.92 | 3,820 and 144 |
| A PyTorch model of 1.6 MB | 23,500, 25,000, 22,700 | 18,000, 23,600, 17,500 | 0.77 | 3,100 and 281 |

The price is in the last column. A call that follows a `get` reads all large values, which 0.5.0 did not look into. Listing them in `__per_process__` spares that.
Cutting the quick watch of such a value from 2,000 entries to 48 took its cost from 23 µs a call to 5. Reading only a module's assigned variables again took a changing variable's from 299 µs to 177.
A process also keeps the pickle of each variable, so a table of up to 100 MiB takes its memory twice.

### What an independent check (a model) changed

**A lazy load ran for every task:** 20 loads for 20 tasks, where 0.5.0 made one. Nothing but the source tells a load from an assignment, so the manual states which fills stay.

| What stays | Result |
|---|---|
| Any variable that was `None` | A task's own small setting reaches the next task |
| The model alone, and the rest is undone | Labels that the load appended elsewhere are gone, and the load does not run again |
| The model with the flags and small values that the same task filled | Built first. A task that loaded the model and also set an override left that behind, and a test caught it |
| Two loads that come out equal | Loads twice, and two tasks with one override still leak it |
| Only large values and libraries' objects in `None` or `{}`, if nothing else changed | Chosen. A load that also sets a flag runs again, until the flag is listed |

The price is that a large value which only some tasks assign to such a variable stays too, as it would in one process.

**Long dicts are exact and free.** CPython up to 3.13 counts each dict's changes, so a watch reads that number. That closes both silent cases for dicts. Lists, arrays and native objects have no such number.
Reading them at every call would take 0.5 ms for 8 MB, against 50 µs for the task, and reading them after each batch of a worker would make a model of 1 GB cost more than its tasks. So those cases stayed open, until [every call was made to compare](comparing-at-every-call.md).

**PyTorch models are hashed in place.** Comparing one of 1.4 MB went from 1.6 ms to 0.09, and one of 75 MB from 150 ms to 4.5. Data frames are still pickled.

**A copy is never stored.** Training calls store their own values, so `Copy`'s format had no reader, and is deleted.

## Until 0.5.0: judging from source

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

### Settings and state

A worker that inherits `ready = True` skips its own set-up, and one that inherits a counter repeats ids. But `configure(rate=2)` must arrive.
Both are a module's function changing the module's variable. They differ in whether the worker runs that function too.

| Option | Why it lost |
|---|---|
| Go by private names, empty defaults and the order of reads in the bytecode | It [failed](bugs/process-state-was-cloned.md) [twice](bugs/a-modules-cache-reaches-workers.md). Setters that check their input were dropped, and counters that start at 1 were cloned |
| Send only what code outside the module changes, and refuse a worker that reads the rest | A cache's first read is such a read. Seeing who changes a dict also needs a hook on every call in the program |
| Repeat the program's calls on each worker | They write files, and call `train` |
| Send the value, and take it back when the worker calls a function that tests and changes it | It [failed three times](bugs/taking-a-variable-back-undid-too-much.md). Each test that the source hid left a worker with a cloned value, and a value could change in mid-run |
| Send only what the script assigns | `config.load()` and `configure(rate=2)` would be dropped in silence, and they are the usual forms |
| **Leave a variable behind if a worker may run code that changes it** | Chosen |

The program decides this before a call leaves, and a worker's code is never touched. It is still a reading of source, but it asks for less: only who can call a writer, and not who tests first.
That can be overestimated. A function counts as a worker's unless the source shows all of its callers, and the program's value needs a shown way from the script. So doubt leaves a worker with the module's own value, as in 0.4.0.
The price is that a loader which workers could call, but do not, is dropped. A refusal there would fail every cache.

What the program assigns, or hands to a setter, travels although workers may change it too. That lets `DEVICE = "cpu"` outlast a getter with a lazy default. This exception is the part that remains a guess, so it is narrow.
The value must be plain data, all that the module's setters stored must travel, and the setter must not do other work that a worker would then skip.

### Cost

The comparison reads every variable of the user's modules at each `remote` call of a function or class, and not at an actor's methods. That took 52 µs for 21 modules with 800 variables in all (the best of five runs of `timeit`, on a busy host). It stops at 2,000 entries
for a variable, and at libraries' objects. It samples an array over 256 KiB, and hashes it only for a query, a gang, an actor or a function's first call.
