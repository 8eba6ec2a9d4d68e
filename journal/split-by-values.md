# Splitting by values

**Problem.** `random_split` without keys drew a row's side from its place. A file that arrived between a training and a scoring program
moved rows across, and so did a function's order. Release 0.5.0 answered with probes of that order, and with a module that worked out from a plan whether
0.4.0 would have drawn otherwise. Four known issues remained. With keys, texts, dates and floats went by Polars' hash, which had changed from 2.0.0 to 2.1.0:
with a simulated change, 157 of 191 held-out keys had been trained on.

Two demands pull against each other. A side must go by values. And no stored model's sides may change in silence, even if the model lies
in a file that Drumline never sees. So an existing call can only keep its sides or refuse.

| Option | Verdict |
|---|---|
| Give `random_split` the new draw, and notice old models in `load_checkpoint` | What 0.5.0 did for 0.4.0. It misses a model in the user's own file |
| Keep the old draw, and warn | The overlap stays |
| Refuse every `random_split` until it names a release | One rule, but it stops a nightly job whose split by integers never had a fault |
| Require `by=`, and freeze Polars' hash in our own code | One method. But 0.4.0 and 0.5.0 differ for floats, and a default seed still makes a second split repeat the first |
| **A new method, `split(by=, name=)`. `random_split` runs where every release agrees, and otherwise needs a version** | No call changes its sides, and no code looks at models |

## What the new method asks for

- **`by` has no default.** With whole rows as the default, adding a feature would move every row, and a model that is trained further each night would be scored on its training rows.
  A function's timestamp would do so between the two sides of one call. `by=pl.all()` says it aloud.
- **Equal rows stay together.** To part them takes their places. It also keeps a duplicate of a held-out row out of training.
- **`name` has no default, and is the only salt.** Nothing in the plan changes a draw, so a part that was collected, renamed or written splits again as one in the plan does.
  Seeds would not do: most programs pass the same one everywhere.
- **The order of the key's columns counts.** A sum of the columns' hashes would not need that, but would give all rows of flags with as many ones a single draw.
- **A whole number is one key in every type,** since one missing value makes pandas turn ids into floats.

The hash is SplitMix64 over XXH3, [specified](../docs/internals/formats-splits.md) and tested against a plain Python reading of that page. XXH3 is called for each text from Python.
A C loop would be faster, but no job has shown the need. On one thread, for 200,000 keys and the best of seven, a draw takes 30 ns for an integer (21 before), 70 for a float (70) and 178 for a text of 20 bytes (28).

## The old call

`planner/split_mixes.py` is gone, with the reading of a run's record in `load_checkpoint`. `planner/old_splits.py` has the refusals instead.
A named version is stored in the plan, so a task has it. A resumed run's record gives its version to the other sides of its split. A job's record has the release that began it.
A half-finished run of the real 0.5.0, on a split after a shuffle and a function, resumed unedited to the bits and the validation rows of an unbroken one.

**A wrong guess.** The probes of a function's order were to be deleted. But 0.5.0 chose between two draws by their answer, and only a run's own record keeps it. Without them, the held-out side of
any model whose split followed a function would have to be refused. They stay in `planner/old_draws.py`, and only a query of version 5 reaches them. So do the checks of `nested_splits.py`
for `random_split` with keys, since deleting those would turn refusals into empty parts.

Polars' hash is checked against six known values. That refuses after an upgrade of Polars, where a copy of its hash would go on working. A copy would have to follow Polars' Rust for every type.

## `sample` without a seed

It took the rows of seed 0 each time, so a loop of bootstrap samples was one sample.

| Option | Verdict |
|---|---|
| A fresh seed, as in Polars | A resumed run would be refused for other data, and an existing model's training rows would change in silence |
| Count the calls | The second call's rows would change in silence, and a task's count would depend on its worker |
| Always require a seed | Stops every `sample(5)`, though one fixed draw is as good as a fresh one |
| **Require it where the difference from Polars shows:** for a second sample of one dataset, and in workers | No rows change |

A dataset is known by its plan and its input, so a loop that makes its reader anew is noticed too. At first it was known by its reader object, and an independent check (a model)
saw such a loop take one sample ten times. The price is that a notebook's cell needs `seed=` when it runs again.

**Not covered.** Every program takes the same rows of the same input, as the manual says.
