# Exact state, and whose code a module is

[Carried state](carried-state.md) says how a checkpoint finds and restores what a loop carries. This entry is about what
happens to an object that the walk does not understand.

## The problem

In 0.3.0 such an object was treated as the nearest kind that was known, or left out. Each check by a new reader found more that
came back wrong with no error: the attributes of a list's subclass, the number of children that a NumPy generator had spawned,
Polars' global generator, a `DataLoader`'s iterator, and `tuple(... for batch in ...)`, which Python 3.14 compiles to a loop that no
pattern of ours matched. The default was the fault: whatever was not recognised was assumed to be harmless.

## The rule

State is saved exactly, or it is an obstacle, and the loop is saved where the obstacle is gone. Only a list of files,
connections, locks, loggers, progress bars and objects with no state is exempt (`carried/exempt.py`).

| Option for an object that cannot be pickled | Outcome |
|---|---|
| Leave it out, and name it after a restart | What 0.3.0 did. The result is wrong |
| Always an obstacle | Not built. One lock inside a library's object would end all checkpoints |
| Digest what can be seen of it, and obstruct if that changes | Not built. It needs a second walk, and gives up on objects that could be saved |
| **Look into its attributes, if its class is all Python, and judge what is native** | Chosen. It reuses the restore in place. A `threading.Event` comes back, and a `DataLoader`'s iterator stops at its sampler's generator |

Threads, processes and futures are not looked into, since their attributes are only a handle. A tracked object whose `state_dict`
the user wrote answers for what cannot be seen inside it, because that is the documented way to save such state.

## What else was of these kinds

`tests/training/test_exact_state.py` makes each kind of state twice, in set-up and inside the loop, since the first is restored in
place and the second is pickled.

| State | What was lost | Now |
|---|---|---|
| Subclasses of containers, arrays, tensors and `Random`, and attributes set on a parameter | The attributes. A restore also ran the subclass's `append` or `__setitem__` a second time | Contents go through the native base's methods, and attributes are saved beside them |
| A library's object that holds NumPy's global generator, as `scipy.stats.norm()` and scikit-learn's networks do | It got a private copy | The global generators are pickled by name |
| A closure that the loop made | `cloudpickle` copies cells and globals, so it no longer saw the frame's variables | Cells are shared again. A frame shows only a cell's contents, so a marker object finds the cell |
| `torch.from_numpy`, `.numpy()`, overlapping slices, `p.data = ...` | The sharing of memory | Arrays are grouped by address, and laid out as they were |
| A generator under way | Its progress was judged by its variables, which `while True: yield rng.random()` never changes | An obstacle. One that has ended comes back ended |
| A user's function inside a library's object; a module imported in a function | Their globals | Walked, or saved |
| `functools.cache` | The entries, which matter if the function draws a number | Saved, [with a `maxsize` too](#a-cache-with-a-limit) |
| A file that is only read | The position | Restored. An obstacle if a text file hides it |
| Hooks on a gradient | All that the loop added | An obstacle |

## Polars' generator

Polars can set its seed, but cannot report its state. Seeding it anew at each snapshot would make results depend on timing, and at each
step would change the numbers of existing programs. Making any seed an obstacle would punish the usual `seed_everything`.
So the state is the seed and a count of draws. A snapshot draws once more, finds that draw by repeating the seed's sequence from the last known
count, and then repeats the sequence once more to undo it. A draw through `Series.shuffle` took 62 µs, and one row of `list.sample` 10 µs, so
the latter skips ahead. The cost grows with the draws since the seed, and the default interval stretches to pay for it. A program that never seeds
Polars pays nothing.

## Bytecode

A loop used to be a comprehension if it matched a pattern. Now it is a plain `for` only if it assigns its item first, adds to nothing below its
iterator on the value stack, and leaves the stack as it found it. An unknown instruction on a variable counts as a read. Any native iterator
around the batches is an obstacle, where before only those of `itertools` and four built-ins were looked for.

On Python 3.11, 3.12, 3.13 and 3.15, the rule agreed with the syntax tree on every loop that we tried from the standard library: over
1,000 `for` statements and about 150 comprehensions on each.

## What went wrong on the way

- We first told Python classes from native ones by their flags and `__new__`. Polars' Rust iterators have neither sign, so one was
  "looked into", found empty, and passed as unchanged. The size of an instance gives them away.
- The search for shared memory was to run only when a tensor's storage could not be resized, which marks sharing with NumPy. Our own packing calls
  `.numpy()` on every tensor, so it always ran. It is now unconditional, and quick for contiguous tensors.
- Checkpoints of 0.3.0 hold no attributes for a subclass, whose own methods used to keep them in step. Those are still restored in the old way.

## Cost

The code that runs in a step without a snapshot is unchanged. The least CPU time of 38 snapshots in one process, in ms, in three alternating
runs on a host with a load of 80 on 32 cores:

| Model, tracked with Adam | Before | After |
|---|---|---|
| 2 small layers | 2.10, 1.19, 1.66 | 2.02, 1.47, 1.37 |
| 100 small layers | 41.5, 29.9, 31.5 | 50.3, 30.4, 32.8 |

The default interval holds snapshots to 0.6% of the time, whatever they cost.

A member keeps its epoch's first state until the epoch ends, since a [new copy](copies.md) of its rank needs all of it, and a rank
stores only its share of a snapshot. With 256 MiB of weights, its own memory in mid-epoch was 2.22 times that, against 1.22 when the
state was let go at the epoch's first snapshot. The peak was the same either way, 2.27 before a restart and 3.32 after, because each epoch
holds that state until its first snapshot. So it stays. Fetching it from the other ranks' stores was not built: it would make a hand-over
depend on nodes that the gang may have left.

Of 37 small programs with ordinary objects made in set-up (layers, optimisers, schedulers, `torch.compile`, TorchScript, torchmetrics,
scikit-learn, SciPy, pandas, pydantic, Matplotlib), two are now obstacles: an XGBoost `DMatrix`, and a `joblib.Parallel` that has been used.
State that 0.3.0 wrote for the 37 comes back right in 34, and the other three are those that 0.3.0 could not restore either.
`python -m tests.training.loops 1000 45` found no difference, and 32 programs went on from a checkpoint, the same 32 as with 0.3.0.

## Whose code a module is

Three tests went by the interpreter's folders, so a library on `PYTHONPATH` counted as the user's: it was sent to every worker, fingerprinted and walked.
`runtime/ownership.py` now asks whether a distribution in the same entry of `sys.path` records the package. A submitted PyTorch job then reached its end in 6 s with
the libraries on `PYTHONPATH`, and in 6 s with them installed.

- `importlib.metadata.packages_distributions` would parse every record in every worker. We list one folder, and read the record that is named like the package first.
- Files in the interpreter's own folders count as installed with no look at all. System package managers leave no records there, and stored fingerprints treat them so.
- An editable install records only its `.pth` file. The `.egg-info` that a build leaves in a source tree has no version in its name, and is passed over.
- Stored fingerprints describe a library's module that has no file, such as `torch._C._nn`, as if it were the user's. They still do.

## What the independent check added

[That check](independent-check.md#the-check-of-restarts-by-rule) found one more kind: an object is saved by value, while something that
is not restored still holds the first one.

| Holder | Now |
|---|---|
| A CSV writer or log handler on a `StringIO`; an array on a `bytearray` | Set-up's buffers are restored in place. A writer or array on one that the loop made is an obstacle |
| A weak reference or proxy; a record of a structured array | Saved with their targets |
| The manager of a `with` block around the batch loop, which lies on the value stack | An obstacle if it holds anything that the loop made and the checkpoint saves. Restoring in place would need a second baseline in every epoch |
| `id(p)` as a key | An obstacle. Only the first key of a dict is looked at. A dict that the loop has dropped does not count: `GradScaler` drops one in its first step, and at first was never saved |

## A cache with a limit

The entries of an `lru_cache` with a `maxsize` lie in a native list, so new ones were an obstacle. Such a loop was never saved, and lost all
its work at a fault, although the function is usually pure.

| Option | Outcome |
|---|---|
| Save without the entries, and let the check of repeated steps decide | Not built. It misses a drawn value that is next used after those three steps |
| Call the function again for each key, and compare | Not built. A function that draws would move its generator, and a slow one would stall the snapshot |
| **Save the entries, and put them back through calls** | Chosen. It needs no judgement of purity |

`gc.get_referents` gives keys and results in their order of use, on Python 3.11 and 3.15. That layout is checked at each reading, and any
other is an obstacle as before. Only a call makes an entry, so a restore gives the function other code for a moment, which returns the saved
results. A cache around something that is not a Python function stays an obstacle, and so does one that the loop makes. What set-up cached is now
walked like other state, so a cached object that cannot be saved is an obstacle too. The counts of `cache_info` are not restored.
The first version replaced the code of `__wrapped__`, which a cache that was sent by value calls only indirectly. It passed its own tests, but 7 of the 14 generated loops with a cache kept their obstacle.

## A tracked object with two holders

After `best = w`, `track(weights=w)` and `w = w - g`, the name stayed with `best`, and every checkpoint had the first weights. But in
`w = start`, `track(first=start)`, staying is right, and the two programs look alike. The variable that was passed to `track` does not
decide either: in `model.w = w`, `track(weights=w)`, it is the other that goes on. Excusing a first array that changes in place would make
the refusal depend on when snapshots fall. So the run stops as soon as the holders have different objects, unless one has the tracked name.
This also stops a sound program that updates `w` in place and rebinds `best`. A copy or a name mends it.

If two holders have the name, it follows the one that is rebound, since `self.w = w` is ordinary. The run stops if the object that it left goes on
changing, or if both are rebound to different values. It used to follow the nearest, which is a step behind in `w = state["w"]`,
`state["w"] = w - g`, and it watched only arrays, so `best["state"] = dict(state)` took the name from a dict that was still in use.
Comparing the first object with its value at the loop's start would not depend on when snapshots fall. But it would refuse a new optimiser whose
predecessor a scheduler still holds, so it was not built. A first object that changes only between the last snapshot and the loop's end is therefore missed,
if the holders part in that time too.

With these rules, `python -m tests.training.loops` found no difference in 589 programs from seeds 10000 and 11000 on, 150 of them after the last change to caches.
Of them, 25 were refused a further epoch.

## State that no variable leads to

The check of repeated steps sees lost state only if it matters within three steps. So we listed where an ordinary loop can keep state
that the walk from its variables does not reach.

| Place | Now |
|---|---|
| Environment variables; `np.seterr`, the `decimal` context, and the settings of PyTorch and scikit-learn | What differs from the loop's start is saved with the global generators (`member/settings.py`) |
| A random generator among a library's globals | Found once, where the loop begins, and saved if it has moved |
| `bar.n` of a `tqdm` bar, used as a step counter | Saved. Open bars are matched in the order of their making |
| An attribute on `gang` | Carried like a variable. Refusing it would have ended programs that wrap `gang.report` |
| An attribute on an epoch | Refused |
| Counters and flags in a library | Not saved. Restoring `_is_initialised = True` without the work behind it would break the library. A new copy compares them, but for a restart that would stop sound runs |
| A file that the loop writes and reads back | [Compared by its digest](#the-best-model-in-a-file) |
| Native state, such as Numba's generator; a service | Cannot be seen. The manual says so |

Our own tests had used an environment variable as their example of hidden state. They now use an attribute of `sys`.
The new test also found that a bar which writes to a `StringIO` can be pickled but not loaded, so a restart raised. Bars are now never pickled.

## The best model in a file

A loop saves when its loss improves, and loads that file on a plateau. If the lost steps had saved again, the repeated load got weights from the future.
More than three steps after the checkpoint, nothing noticed.

| Option | Outcome |
|---|---|
| Put the files into the checkpoint, and write them back | Not built. It would store every saved model again, and overwrite the user's files |
| Refuse any file that was modified after the checkpoint | Not built. It stops a loop that polls a file of settings, and misses a stale file on another machine |
| **Keep a digest of each file that the loop wrote, and compare it at the first read after a restore** | Chosen. A loop that saves again before it loads goes on |

An audit hook sees Python's `open`, and `torch.save` is wrapped, since it opens its file natively. Only a path that the user's code opens, or passes to the library that it calls, counts.
A compiler's cache is also written in the loop and read after a restart, and may rightly differ. A snapshot of 100 small layers took 3.3 ms without the hook and 3.1 with it.

## Equal values, other pickles

Two copies of a rank are compared by the bytes that they send. A pickle refers back to an object that it has already written, so it shows which equal strings, tuples
and dtypes are one object. In a restored list, the old entries share other keys than the new ones. A sound run with replicas was therefore stopped when it gathered its history,
and a loop with an `SGDClassifier` got no replica.

Pickling with no memo would lose cycles, and two names for one array. So `collectives/pickling.py` replaces each immutable value by the first that equals it, through
`persistent_id`. It also sends a slice like its copy, since a restored slice no longer lies in the larger array. The comparison of whole states uses the same pickler.

It costs a Python call for each object, and one more copy. In CPU time, a small message went from 4 to 8 µs, 100,000 floats from 1.2 to 8.5 ms, 10,000 small dicts from 1.5 to
14 ms, and an array of 32 MiB from 22 to 47 ms. `all_reduce` and `map_reduce` send no pickles in a usual step.

A progress bar, and a CSV writer that set-up made, were listed as unsaved, which rules out a copy. A writer keeps nothing between rows, so it is now judged by its file.
