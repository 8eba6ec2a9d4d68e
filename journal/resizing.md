# Going on with another size

This is the design up to 0.5.0. Its dealing of rows remains, and [one rule](sharing-slots.md) has replaced the rest.

## The problem

In 0.2.0 a checkpoint named a batch in each rank's own stream of rows, and held each rank's own state. Both mean nothing to a
gang of another size, so such a resume was refused, and a gang that had lost a machine waited for it. Two things were needed: a
way to give out the unread rows, and a way to tell which state a new gang may take.

In each table, only the chosen option was built. The others were rejected by argument, and have no figures.

## The rows

| Option | Why not |
|---|---|
| Start the epoch again, or skip its rest | Rows come twice or never |
| One global order that any size cuts into batches | A member shuffles its own buffers and keeps its own chunks, which is what makes rows cheap. Every run would pay for a rare event |
| Store the unread rows' ids | The checkpoint grows with the data |
| Plan the unread rows anew | Half-read buffers leave single scattered rows, and each would be a range to fetch |
| **Let new ranks read stretches of the old streams** | Chosen |

Ranks never differ by more than a row, even in an epoch's shared last batches. So the finished rows are always the first
global indexes, and a resize is three numbers: the workers, the rows and the batch. The epoch keeps the windows of the size
that began it. In each window, the old ranks' unread rows are laid end to end and cut into new shares. A second resize
applies the same step to the result. A new rank fetches whole buffers and takes a slice of their old order, so it reads two
partly used buffers for each stretch. A buffer samples its whole window, so the mixing stays as it was. Prefetching needed no
change but an offset.

The batch size is known only when `fn` asks for batches, so the resizes travel in each request for rows. The row count comes
from the members. Computing it from the step would need the epoch's length, which a streaming first epoch does not know yet.

## The state

The nightly model keeps its gradient in an array that differs on every rank and is overwritten in every step. A rank's running
loss looks just the same in a checkpoint. The first must not stop a resume, and the second must.

| Option | Why not |
|---|---|
| Give every rank the state of rank 0 | A sum over each rank's own rows is silently wrong |
| Refuse all that differs | It refuses the nightly example |
| Carry only tracked state | An untracked optimiser silently starts again |
| Read the bytecode | It shows dead variables, which are left out already, but not what happens to an attribute or inside NumPy |
| Run two trial generations from different ranks' states, and compare | It would also see the reads that NaN misses. But it takes two more generations just after a loss, tries only two ranks' values, and cannot serve `deterministic=False` |
| **Poison what differs, and look after one step** | Chosen |

Each member restores a few old ranks' states in turn and compares them with rank 0's, element by element, and one gather joins
the findings. Pickles could not be compared, since they share a memo and name a variable, not the attribute that differs. No
snapshot can precede the end of the first step, so nothing poisoned is ever saved. The price is that a read which leaves no trace
passes: `x is None`, or a comparison with NaN.

Three kinds of state differ by rank in most PyTorch programs and are let through by rule: random generators, batch-norm
statistics, and plain values such as a start time that the epoch makes above its batch loop.

With `min_workers`, a refusal does not fail the run. The gang waits for the size that saved the checkpoint, as it would have
without the option.

## What went wrong on the way

The first tests with another batch size got batches of the old size. A checkpoint noted every number as of the epoch's start,
constants included, so code above the batch loop saw the saved value of an edited constant. Only numbers that have since changed
are noted now.

Batch-norm statistics were first known by their names. `DistributedDataParallel` keeps them in a list too, which is a shorter path
to them, so its first resize was refused. They are now known by their memory.

## Results

- 6 million rows of 72 bytes, read once through three stores of 64 MB, went from 4 workers and 512 rows to 3 and 700, and then to 5
  and 300. The count and two sums of the ids were exact. Both examples went on at other sizes with their `fit` unchanged, and
  so did a run that 0.2.0 had stopped in mid-epoch.
- `random_runs --resizes --seeds 0:32 --epochs 3`, run in two halves, passed every seed, with 116 faults. A generation of another size began in 18 seeds, though that count includes any that refused its size.
- The simulator's resizing cluster passed seeds 0 to 1,233.
- A step gained one test and one addition. An empty step's median CPU time, in eight alternating runs on a crowded host, fell in two
  groups: 4.41 to 4.53 and 6.57 to 7.23 µs before, and 4.53 to 4.59 and 6.23 to 6.96 µs after.

## Values that an epoch computed from the size, in 0.3.0

`share = 1 / gang.size` above the batch loop kept the old size's value until the next epoch. The new member computes it again, but
simply taking the new value is wrong for `began_at = gang.step`, which it computes from the checkpoint's state. Comparing
the two values cannot say which case it is, and refusing every difference would refuse both.

So where they differ, the bytecode above the loop is read for what the variable was computed from. The size alone gives the
new value, state alone keeps the old one, and both together are refused. The syntax tree would be more exact, but a worker on
another host has no source. Only this option was built at first.

The independent check then found it wrong in both directions. It saw only plain variables, so `opt.lr`, a dict's item or a tuple kept
the old size in silence, and so did a count from `all_reduce`. It also merged the statements of one line, and refused honest values.
We looked for a design without bytecode. Only the last option was built, and the others have no figures.

| Option | Why not |
|---|---|
| Take whatever the code makes now | `anchor = weights.copy()` would silently become the checkpoint's weights |
| Refuse whatever comes out differently | It refuses `1 / gang.size`, `began_at = gang.step` and every start time |
| Save the epoch's first state, and run the code from that | It is exact, but doubles every checkpoint for a rare event |
| Run the code twice from different states, in a fork or a trial generation | Its collectives and side effects repeat, and it cannot show whether a value depends on the size too |
| Take a value that has changed by the ratio of the sizes | Halving a tracked rate twice looks just like going from 4 workers to 2 |
| **Observe what differs, and ask the bytecode only which names a statement reads** | Chosen |

Before an epoch's first batch, each rank notes an 8-byte hash of every value that its variables lead to, and checkpoints carry
these marks. After a resize they show, at any depth, what the loop has left alone, what now comes out differently, and which
constants of set-up have changed, such as `self.world`. The baseline shows which objects have moved. A value that reads nothing that
has moved is renewed, so the size need not be recognised for that. The result is more code than before, and not less.

`tests/training/test_epoch_values.py` generates programs that mix nine sources of the size, four of state and seven kinds of place. Two of
its first 60 stayed stale: with one worker fewer and one step more, `size + step` came out the same. So a value with both origins is
refused even if it is equal. After that, 100 programs were right, or refused only the value that had both origins.

Without a resize, the marks cost 0.5 ms of CPU time in each epoch for 2 small layers with Adam, and 24 ms for 100, which is about one
snapshot (five runs on a busy host, before the walk was limited to 5,000 values). They add 0.6 and 16 KB to a rank's state.

## A merge in place of the tracing

The tracing read names, so it depended on spelling. Renaming a helper's parameter from `gang` to `g` changed a rate from 1.0 to 0.2,
and a variable called `brand_weight` was refused because its name holds "rand". Each check had found more of these.

The code above the batch loop now [runs from the epoch's first state](restore-order.md), which is the option that the table above
rejected. A value can then differ only because of the size or an edit, so a three-way merge is enough. The marks say what the
batch loop left alone, and that takes the new value. They now cover whole arrays and every value, where they sampled 1,024 items of
5,000 values. A value of both the size and the state, which was refused, is now right. The same merge serves `resume=True` with
edited code, and replaces a rule that matched a parameter to a constant by its name.

If the loop has changed a value and the new member makes it differently, an integer is refused, since it may be a countdown from
`len(batches)`. A float keeps its saved value, since a timer looks the same. So a rate that is set from the size above the loop and
then decays in each step keeps the old size until the next epoch.

## Running losses

0.3.0 refused a running loss, a timer, a copy of a model with batch normalisation, and any value that Lightning logged. With
`min_workers`, most real loops therefore waited for a lost machine, and said so only once it was lost. Only the last option was built.

| Option | Why not |
|---|---|
| Add the lost ranks' shares to the others' | The count that a loss is divided by is equal on all ranks, and looks like a step counter. It would not be merged, so the mean would be too high |
| Finish the epoch with the old ranks on fewer slots | It is exact, but the gang runs at half speed, and admission would need ranks that share a slot |
| Mark such values, and refuse once one reaches a collective | The mark is lost in `np.array([total])`, and by then later checkpoints are saved |
| **Each rank keeps its own floats** | Chosen |

A ratio of two such values is then taken over the remaining ranks' rows. A bare sum lacks the ranks that left, and the program
prints the names. Integers, arrays and gradients are still refused, because they are counts that should be exact, or reach the model.
That also refuses a running count of correct rows, and a loss and its count that share one small array.

Rank 0 always stays. So state that no other rank has changed since it was made, such as a copy of the best model that only rank 0
keeps, loses nothing and is let through. Added ranks copy another rank than 0 for that reason.

The first checkpoint of a run with `min_workers` compares the ranks' marks and names such state. It cannot poison a running gang to
tell scratch values, so it names those too, with the condition.

## Schedules

A cosine schedule over `estimated_stepping_batches` rose again after a resume with half the workers, because the run outlasted it.
Stepping a scheduler more or less often to match was rejected by argument: rounding makes `OneCycleLR` raise, and it does nothing for
a schedule written by hand. So another number of rows in a step is refused if a scheduler has been stepped more than once in an
epoch, or a number equals the run's length. The first version of that test refused a generated program whose unrelated value was 6 in
a run of 6 steps. A number must now have been the length at the old size too.

## Rarer limits

- A schedule over a literal number of steps, or over a share of the run's length such as a warm-up, is not noticed.
- In a loop that reads batches ahead, the first step ends before it has been trained on, so scratch values are refused too.
- An array that set-up makes and the loop changes must keep its shape. An integer array is scratch only if the step replaces it.
- What the code above the batch loop gathers from the ranks' own state comes from the remaining ranks.
- A tuple or `partial` that needs a new value is refused if it also holds something that can change.
- The epoch in which 0.3.0 saved a checkpoint cannot change size, since its first state is gone.
- With `shuffle=False`, the rest of the epoch keeps its order from window to window, but not within one.
