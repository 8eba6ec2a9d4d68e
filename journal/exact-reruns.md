# Restarts compare exactly

## Problem

An independent check (a model) found twelve ways in which a restart or a retry of 0.6.0 lost, doubled or mixed rows, all
with exit code 0. Two habits bred them. Kept work had the first attempt's times and ids while the program went on with new
ones, and a call that matched nothing counted as new work.

## Options

| Option | Result |
|---|---|
| Better patterns for fresh values | Rejected. Five of the bugs had no wrong guess in them |
| Replay the clock and ids | Rejected, untried. Timeouts need the real clock |
| Nothing is fresh, in training functions either | Rejected. A start time that is only printed would stop a run |
| Exact rows, labels that first steps vouch for, and refusals by harm | Built. `docs/reruns.md` has the rules |

## What it costs

After a restart, each of these needs one `dl.once`: a window such as `now() - 30 days`, `date.today()` across midnight, a
`now()` or `uuid4()` column, a stamped partition or run name, a listing that has grown, a timing or a tracker's id in a
training function, and an append through memory. A gang cannot call `dl.once`, so its rows must follow from its step.

The code did not shrink. The patterns for moved times, timings, long ids and fresh columns went, but the marks of input
files, the warning and the generators' states came. Notes still store times beside their digest, so that a job of 0.6.0
compares as before. Completing an append whose folder has grown stays, since it gives the right answer.

## What went wrong on the way

- Refusing any write whose rows stem from an earlier write to its folder would stop `if not exists(table): ...` above an
  append. That write counts only if it is the same call, replaced rows, or brought the same input.
- A write above an unfinished run replaced that run's input before the run was refused, so no advice could lead on from the
  checkpoint. The write is now refused first.
- The note of left-out files refused the retry that the message advises. Only a test that followed the advice showed it.
- Workers did not record their names from `tempfile`, so a gang's staging folder looked like a second partition.
- The seeded nights of `tests/training/rounds/test_nights.py` found two needless refusals: a retry through a scratch
  folder, and a table's first night through a staging folder.
