# Steps, in place of replaying programs

## The problem

Up to 0.7.0, a lost program was started again from its first line, and Drumline inferred what to skip from its files, clocks and variables. After two rounds of mending, the README still had 31 silent bugs and 33 refusals from this, and the manual's page took 3,000 words. Each fix was one more guess about what a program means.

## The options

| Option | Evidence | Verdict |
|---|---|---|
| Replay with named steps, guarded by audit hooks | 16 of 19 chosen inputs and effects raise no event, among them `os.path.exists`, `datetime.now` and `pl.read_parquet` | No |
| Start again only while nothing has been written | Polars' and PyArrow's writes are unseen without the watcher of files | Only for tasks, and Drumline's own calls |
| Writes that are keyed by their order | The code above a write runs again, and sees the write | No |
| Run the program at most once, and store its steps and calls | A prototype removed 9,783 lines, added 974, and was never wrong in 72 kills | Chosen |

## What the prototype got wrong

An independent check (a model) found five ways to lose or double rows with exit code 0.

| First design | What went wrong | Now |
|---|---|---|
| The program ended with `dl.steps(...)` | It looked as if it blocked. A `finally` around it archived the inbox before the steps had read it, with no fault | Decorators, and no closing call |
| `--redo STEP` ran the program again | It doubled the program's own append, as did a mistyped name | Only `--redo program` does. A program with steps may not write |
| A step was recorded when its function returned | An upload that it had left to a thread was lost, and `sys.exit(0)` skipped the later steps | It is finished at its process's clean end |
| Each night stood alone | A night after a half-finished one loaded the same files | [Series](series.md) |
| `--changed NAME` for each difference | Users would paste the list, and could leave it in cron | One token, which holds for one occasion |
| `dl.once` keeps its result | With `--redo program` it gave the old listing, and the append was doubled | It records only that it has begun |

## Choices in the building

**Who sees a clean end.** No process can record its own. A parent process could, but two drivers would then share one attempt, and so its actors, objects and fence. So each step is an attempt. It tells the controller beforehand that exit code 0 means "go on", and the controller lists such ends in the job's record. The prototype used exit code 213, which a user's program could give too.

**The token** digests the names that differ, and the files, but not the values. A time at the top of the program is another in the very run that brings the token.

**Paths beside the script.** Each attempt has its own copy of the program, so a stored `Path(__file__).parent` named a folder that might be gone. One path on all nodes is impossible, since logical nodes share a host. A walk over the loaded values misses modules that are imported later. So the pickles' opcodes are rewritten as they are loaded.

**Under plain `python`,** an exit handler runs too early: other handlers, locks and open files outlast it. The process therefore replaces itself with the steps' runner when Python drops the attributes of `sys`. Python does not tell that code a `sys.exit`'s argument, so any `sys.exit` runs no step, when submitted too.

**The log has its own link** to the controller. The prototype opened a session to read it, closed that, and opened another once the stored environment was in place.

**Where bodies lie.** They are compressed, sealed, and kept in the controller's records, and a process fetches only those that it needs. Keeping them on nodes, as programs are kept, would spare the controller the large ones. But a program goes when its job ends, while a failed key's bodies must stay, and be in the backup before each deed. The records already do both.

## Figures

These are single runs on one shared host of 32 cores at a load of about 15, with three nodes and a backup. A step's cost is the difference between 11 empty steps and one, divided by ten.

| Each step adds | Submitted | Under `python` |
|---|---|---|
| With no library | 0.58 s | 0.37 s |
| If it uses Polars | 0.93 s | 0.49 s |

Three steps, of which one holds 60 MB of random bytes, took 21 s submitted and 3.3 s under `python`. Each step fetched the values of all. These are seconds from one step's first line to the next one's, in a job of six steps, at a load of 45 to 90. The first and last rows are three alternating runs, and the middle one is two runs.

| Change | Storing the steps, and the first | The step with the 60 MB | Each other step |
|---|---|---|---|
| Before | 8.3, 8.8, 8.1 | 2.7, 3.4, 3.2 | 2.5 to 3.4 |
| A step of over 64 KiB has its own entry | 5.2, 4.9 | 2.0, 1.8 | 0.6 to 0.8 |
| And the three changes below | 2.3, 3.6, 2.3 | 1.3, 1.9, 1.3 | 0.4 to 0.8 |

- zlib took 2.3 s of CPU to gain nothing on those bytes. A sample now decides, and framing alone takes 0.13 s.
- Fernet took 0.27 s to seal them and 0.36 s to open them, and added a third. AES-GCM takes 0.12 and 0.06.
- The store's client imported NumPy, whose OpenBLAS starts a thread for each core. Without it, an empty step takes 0.3 to 0.4 s of CPU, against 0.7 to 1.7.

A step that returns a call has [two processes](bugs/a-call-counts-before-its-step-ends.md), and each imports Polars. With a write of ten rows it takes 3.5 s at that load, the start of an executor included. Going lower needs a process that is forked with the engine loaded, which would have to take on the job's environment after its libraries have read theirs.

`tests/steps/test_pipeline.py --every-point` stopped `examples/pipeline` while a late file landed. Every night was right, or ended with 75 before its steps were stored or inside the step that cannot repeat.

| Fault | Points tried |
|---|---|
| A kill, on a disk | All 91 |
| A kill, on the tests' S3 server | All 71 |
| A pause of the node, on a disk | All 93, which the night has by now |
| A pause of the node, on the tests' S3 server | All 73 |

Each pause was tried once, at a load of 25 to 55 on 32 cores. On each store, five points lay before the steps were stored and one at the start of the mail's step, and those nights sent no mail.

## The aim of a second for each step

It holds only for steps that do not load the engine. These are medians of six steps in each of two submitted, keyed jobs with a backup, at a load of 29 to 38. No quiet host was to be had.

| Step | Seconds |
|---|---|
| Empty | 0.83, 0.83 |
| With NumPy | 0.81, 0.91 |
| With Polars | 1.02, 1.29 |
| A query of ten rows | 1.73, 1.38 |
| A stored write of ten rows | 5.14, 4.33 |

The write's two processes take 2.7 s of CPU time, nearly all in imports and in Python's end, so a quiet host would not bring it under a second.
For the same reason `examples/flights` reaches its second run after 18 to 21 s, where 0.7.0 took 11 s in one run: five processes import XGBoost and scikit-learn, at 2 to 3 s each, where one did.
Importing XGBoost only inside the example's functions saved 3 to 5 s in three pairs, and pausing the cycle collector during a step's imports -1 and 3 s in two. Neither removes the cause, and neither was kept.
