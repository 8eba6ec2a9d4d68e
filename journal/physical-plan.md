# A run's record holds its physical plan

**Problem.** A resumed run must get the blocks that it recorded. Versions 1 and 2 of the record held only inputs and
results, so the planner had to arrive at the same split sizes, bucket counts and join strategies by itself. Every rule was
frozen for ever, or needed a new version with a fixture. Stage keys were positions in the optimised plan, so even an extra
projection renamed them. The shuffle, the joins and the loader were all about to change their blocks at once.

| Option | Verdict |
|---|---|
| A new version for each change, as before | Changes that are made side by side would contend for one number and one fixture |
| Store the stages' pickled programs | They hold the user's functions, frames and S3 keys, and hang on Python names |
| Store only the planner's choices | Enough for numbers. It says nothing of how an operator cuts or orders its frames |
| Store the choices, and the names of the changes in force | Built first, and removed in e5ad8ca |
| **Store the choices, and one version for each release** | Chosen |

`Query.choose` returns the recorded value if there is one, and otherwise records the one that it is given. The test
records a run, changes four of the planner's constants, and gets the same blocks from the record and other blocks without it.
The record has a split's target size, not the list of splits, which may be 100,000 long and follows from the pinned files.

**Named changes, and why they went.** While the changes were being made, a name for each let them land side by side. There
came to be seventeen. But a release has only one set of them: 0.1.0 had none, 0.2.0 had one, and 0.3.0 has all. The other
subsets were states that only the main branch had passed through, and each switch suggested that they worked. The version
says the same with three values. It also let the old join planning move into a class of its own, which new work does not touch.

**What later planners still owe.** I had hoped for nothing, and that was too much. A version's old branches must stay while its
records are supported, and sizes that executors use themselves, such as a frame's, are not choices. I also wanted all of those
branches in one module. The fingerprints, stage keys and join planning have their own files. The rest are single
conditions inside operators, and moving them would have meant copying the operators.

**Materialized inputs.** These run before any record is known. At first they were made again for each earlier version until the
run's terms matched, so any new rule for a choice would have refused a run of the same version. The record now has each
such query's choices, and the refusal names the run, so they are made again once. Entries go by the query's fingerprint,
with its files. By position they would be cheaper to match, but a changed program would then get another plan's choices,
such as a broadcast of a side that is now huge. The test changes three of the planner's constants between a run and its resume.

**Keys.** They now go by the position in the user's plan. Each node carries its position through the optimiser, and one
that a rewrite makes takes its input's. Numbering operators by kind ("the second join") needed no new field, but would
have shifted when a rewrite copies a subplan, as `random_split` does.

**A defect that the test found.** It failed about one time in two on a busy host, with a task that made 3 buckets instead
of 38. Executors kept a stage's program by the name of its group, and a query that is opened again under the same name has
the same groups. An executor that outlived the first query ran its program for the second. The engine now sends a program
whenever it is not the very one that the executor was given.

## Partitioning and order

Three places knew part of how rows lie: a walk at `map_batches`, a pass over the plan for whole keys, and a flag that
flows carried while stages ran. Reading the flag's assignments showed that it never depended on a measurement. So all are
now in `logical/properties.py`, and known before anything runs. The walk at `map_batches` stays a function of its own there:
it stops at the previous function, whereas deriving all properties at each call would be quadratic in a chain of them.
