# A training call is stored

## The problem

0.5.0 kept digests of a `train` call, and went on with the *new* attempt's function if a trial of three steps agreed.
A fresh id that mattered later mixed two attempts' values. Around that stood 2,650 lines that inferred what a program meant:
which load follows which round, which file is a model and which a history, which library reads natively. Seventeen known issues lay there.

## What was chosen

Three parts, each with one rule.

**Values (`training/reruns/values.py`).** A function is a skeleton digest and a list of its plain values. The list is stored. A later call with the
same skeleton is compared value by value, and an unfinished run gets a copy of the present function with the stored values put back.
The copy is digested again, and used only if it equals the stored call.

**Names (`runtime/reruns/timeline.py`).** The loads and runs of a name lie on one line, in the order in which the job first came to them.
An attempt moves along it by places. Passing a run is harmless until a load is given it, and coming to it after that is refused.
Tasks use the same line: one that runs again moves back to its first entry.

**Files (`runtime/reruns/file_watcher.py`).** The kernel reports each open. A file is written only once its size or time has changed, since SQLite
opens everything for writing. A small file's content before its first write is kept, so a history and a model need not be told apart: both are put back.

## Options

| Option | Outcome |
|---|---|
| Store the pickle of `fn`, as the prototype did | Dropped before it was built. It holds the first attempt's folder (`Path(__file__)`), refs and actors, all gone by then, and a 100 MB model would not fit the log. The present call brings all of those |
| Seal with the key of the job's variables | That key is new at each retry, and a retry needs the stored values. The key now comes from the cluster's token, the job's nonce and the skeleton, which is not stored. So opening takes the program, which goes with the job, as that key does |
| Refuse twins whatever their loop, as the model does | It would refuse `for i in range(5): train(fn, name="m", init_from="m")`. The danger is a counter over what is left, so a counter counts only with its bounds |
| Ignore module variables, as 0.4.0 did, so that timings pass | A rate that a tuner puts in a module would pass too, and be reported with the other rate's score |
| Wrap the clocks, to know a timing by its origin | Sums of timings and `datetime` differences would be missed, and `time.time` would stop being a builtin. A small float now needs the trial of first steps, which was there |
| Tell a tracker's files by their folder | A user's `runs/ID/config.json` looks the same. The tracker's own frames on the stack do not |
| Digest files in the watcher | A file that only the worker's host has would seem changed to every later program |
| Refuse when an unfinished run's input has changed | It cannot go on anyway, so a refusal saves nothing. It begins anew, and says so |

## The model's 13 wrong histories

- **Nine: twin rounds in a `while` loop, with marks and input from a server, lost between the rounds.** The log is the same whether or not the mark was
  made. Training the last finished run again is right in both cases, so a loop with no variable now does that. If the run builds on its own name, one case needs the
  old start and the other the new one, and nothing that a system can see tells which. The same holds for rounds with no loop, as by recursion. Neither program passes a clean run.
- **Four: Polars reads a table above the program's finished rewrite.** The old rows are gone, so only a refusal is possible, and that needs a watch of the program's own
  reads. It belongs to the rules for writes.

## What went wrong on the way

- The code below the loop first ran again *and gave the call's return values*. A function that returns where it began, or how long it took, then reported the repeat. The run's own values are returned.
- The trial of first steps ran under the stored module variables, so it compared a timing with itself. It now gets the present ones.
- A thread's calls were a round of their own, so a sweep that moved into a pool trained everything again.
- Unpickling a copy of the function in the program would have filled the script's own classes with the old values, since cloudpickle knows them by an id.

MLflow 3 with a file store and with SQLite, with a new and with a kept run id, and TensorBoard's writer were each tried with a lost machine. All four went on from step 4.

## What it costs

Seconds for three `train` calls of one submitted program, each with a function in its dataset, on two nodes of a loaded machine. The versions ran in turn.

| Rows | 0.5.0 | Stored calls |
|---|---|---|
| 1,000, the first call | 0.88, 0.76, 0.49 | 0.72, 0.62, 0.63 |
| 1,001 | 0.21, 0.14, 0.15 | 0.22, 0.19, 0.14 |
| 20 million | 1.17, 0.86, 0.71 | 0.85, 0.67, 0.56 |

The difference is within the noise, and other changes lie between the two. Each watched worker has one more small process.

An independent check (a model) then timed submitted programs on a heavily loaded machine, the versions in turn.

| | 0.5.0 | Stored calls |
|---|---|---|
| `examples/nightly`, 1 GB, 4 ranks, 3 epochs, in seconds | 31.4, 27.5, 28.7 | 26.1, 30.7, 26.7 |
| Opening and reading a 4 KB file, in µs | 28, 22, 35 | 113, 91, 119 |
| The same in four children, in µs a file | 18, 13, 27 | 159, 103, 175 |
| Opening a log and adding to it, in µs | 16, 14, 25 | 153, 108, 110 |
| Writing a file and renaming it, in µs | 1,628, 994, 2,561 | 2,388, 2,194, 2,241 |

One watcher answers for a rank and all its children, so a loader's workers wait for each other.
On a quieter machine a read took 154, 192 and 156 µs against 20, 17 and 20, and in four children 39, 42 and 46 against 6, 7 and 7.
Importing PyTorch took 1.6, 1.7 and 1.6 s against 1.2, 1.3 and 1.3. The kernel's `SYNC_WAKE_UP` for listeners was not tried.
