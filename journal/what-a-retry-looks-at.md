# What a retry looks at beside the files that a run read

## The problem

Tests that were expected to fail showed a retry keeping a run after its input had changed, and dropping a finished round. Reading the code showed new runs that could start from their forerunner's file.
In each case the evidence was a digest that the program took, and there was none: for a path that was only tested, for a cancelled run, for another host's disk, and for the program's own reads.

"Train again when in doubt" looks safe, and is not. A run that starts from `model.pt` if it exists, in a program that then saves `model.pt`, would be trained on its own result. So each new sign of a change also has to say who made it.

## Options

| Case | Option | Verdict |
|---|---|---|
| Tests for a path | Ask the kernel about `stat` | Not built. Each import makes several, at 0.1 to 0.2 ms each. A signal can fail a waiting call, and `os.path.exists` would then return False |
| | **Wrap `os.stat`, `lstat` and `access`** | Chosen. It misses native code and children. A change counts only after the run's try ended, so each retry notes that time |
| | Count them for unfinished runs too | Removing a file that pauses the loop would send the run to step 0 |
| A server | Train again after any connection | Wrong for a warm start from a model that the job then publishes there |
| | Refuse | Hits each run that downloads weights or posts a metric |
| | Repeat the first steps | Repeats the uploads of those steps, and misses later reads |
| | **Keep the run** | A limit |
| A round's mark | Refuse every edited warm start | Mending a rate is the usual retry |
| | Look for the new value in the source | `EDIT = 2` explains `day == 2` |
| | **Compare what the program looked at above the call** | Chosen. A child or a server may hold a mark, and input that is gone is one. A constant of the script never is. Native reads are missed |
| A cancelled run's file | **Its time of change** | Up to 1 s after the job's end it is the run's, and is put back. Up to 30 s it may be either's, so reading it is refused |
| A worker's own disk | Compare contents with the program's copy | Misses a later edit on the worker |
| | **Compare the time of change, which no copy keeps** | A finished run that read such a file is trained again in a retry, even for equal copies on all hosts. The worker puts back a file that changed between the old run's start and its try's end, by its own clock |
| A new token | Seal calls without the token | The other parts of the key lie in the same records |
| | **Refuse if the finished run left files that a new one might read** | Chosen |

## After an independent check (a model)

| Case | Option | Verdict |
|---|---|---|
| A write's function looks at a path | **The rule of finished runs** | Chosen. An executor reports each path once, so later queries inherit it |
| A first write whose report is lost | Refuse each input that changed near the run's end | Hits the user who edits a setting and then cancels |
| | Report before the write | Native code may hold the GIL while it waits, and the report needs it |
| | Mark the file | It may be new, and a late mark moves the time of change, by which readers notice a replacement |
| | **Mark the folder before the write** | Chosen, for files that the rank has looked at. It needs extended attributes |
| A mark that a query reads | Compare its listing | Refuses an edited retry whenever new input has come |
| | **A file dated between the run's end and its try's** | Chosen, for local files. Input that came in that time looks the same, so such a call is refused |
| A mark that native code reads | No edit explains a value but a constant | Refuses a warm start whose rate is mended in an argument or a variable. Still open |
| A child's `stat` | Train again after any child | Hits `git rev-parse`, and is wrong if the child downloads the model that the job published. Still open |
| A new file on a worker's disk | Train again after any miss there | Libraries probe for missing files, so this would hit most runs on many hosts. Still open |

The nightly example's run reports no file, test or listing, since its queries' sources and the nodes' folders are left out. So copies of its input on each host do not make a retry train it again.

## One rule for each kind

These replace the verdicts above.

| Case | Option | Verdict |
|---|---|---|
| A round's mark | Watch the program through the kernel | Not built. It slows each footer's open, and misses S3 |
| | **Only constants explain an edit** | Chosen, and the comparison of marks is deleted. An argument that is always written out is a constant. A finished warm start on rewritten rows is now refused until its checkpoint is deleted |
| A first write whose report is lost | **Mark every first write, and judge at the new run's open** | Chosen. That happens on the worker's host. Without room for a mark, the time of change decides |
| A worker's own disk | **A retry asks one node of each host for the paths' times of change** | Chosen. A path that is still missing causes no training |
| `once` on a rebuilt cluster | Copy the log to the backup | A record would skip a function whose unnamed runs and local files are gone |
| | **Note in the backup that the key calls `once`, and refuse** | Chosen. It costs one wait for each job |
| A child's `stat` | Ask the kernel through seccomp | Tried, with `WAIT_KILLABLE_RECV`. In `sh` with background children, `test -e` on a file that exists failed 30, 13 and 18 times in 6,000, against 0. Importing NumPy, Polars and PyArrow took 0.58 to 0.77 s, against 0.42 s |
| | Trace with `ptrace`, whose stops no signal ends | Not tried. Every member's signals and forks would pass through the tracer. Still open |

## Cost

In three alternate turns on a busy host, `os.path.exists` in a member took 6.9, 5.7 and 5.6 µs, against 2.1, 2.3 and 1.8 µs.
With the program's audit hook, 20,000 tasks took 0.93, 1.05 and 1.13 s of its CPU time, against 1.05, 1.06 and 0.90 s.

The tests are in `tests/training/test_retry_marks.py`.
