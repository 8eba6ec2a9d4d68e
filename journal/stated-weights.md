# A rank's weight is stated, or is its rows

## The problem

Lightning and `weigh_by_rows` [read a loss's divisor from its graph](weights-at-the-loss.md#means-by-class-weights-and-tokens), and counted each rank by that.
So a loss's form decided a result, and every mend left another form wrong. `(x.square().mean(0) + x.abs().mean(0)).mean()` is a mean by rows, which 0.7.0 got right, and it came out 8% off.
`average_gradients` had another rule: it counted rows whatever the loss, and said nothing.

## Options

| Option | Result |
|---|---|
| Read more forms | No end to it, and a misreading is a wrong model |
| Count rows, and never look | `cross_entropy(weight=)` depends on `workers` for whoever has not read of it |
| Demand a stated weight of every loss | It refuses every plain Lightning module |
| **Count what is stated, or else rows, and let the graph only refuse** | A misreading can only refuse, or fail to. One rule serves all three ways of averaging |

A check that only refuses can be much simpler. Ranks with equal rows must show equal divisors, though one may have further terms. Nothing is said of ranks with other rows, so `n - 1` or a square needs no rule.
Unequal class weights are refused as such, since a first batch may lack the rare class. Compiled code shows nothing, and is no longer refused.

## When it looks

- **In every step** it cost an `all_gather`, and one rare ignored token could end a run hours in.
- **In the first step alone,** two ranks' counts of a mask often agree by chance. And a loop that first names `dl.torch` after its backward pass has imported nothing that could read it.
- **In the first eight steps,** it missed a divisor that first showed later, such as the first padded batch's. That was a wrong model with exit code 0, which is worse than a late refusal.
- **So it looks in every step, and the gradients' own sum carries the comparison.** Each rank adds the 32 bits of a digest of its divisors, as zeros and ones.
  If each adds up to none or all of the ranks, they agree. Only otherwise, as in an epoch's last batch, do they gather the divisors. Equal divisors give the right mean, so no history is needed.

What that needed:

- **Accumulation.** The divisors of every batch since the last averaging are kept, and checkpoints hold them, so a restart or a new replica sends the same bits. A loop that never averages would keep them for ever, so only the newest 1,024 stay.
- **A late import.** A loop that first names `dl.torch` after its backward pass missed one graph after a restart. Its sum then differed, and the check of repeated steps ended a sound run. A restore now imports the adapter first.
- **Summed losses.** One backward pass over several batches can hold an epoch's uneven last one. Such ranks are compared by their rows since the last averaging.
- **DDP's hook** must wait for the sum that has the bits, so they go with the last bucket.
- **Ranks with other rows** are compared by the share of their targets that are not ignored. Demanding divisors in proportion to the rows was not built: it would refuse a batch that is computed in parts, whose last parts differ.

## Figures

A tiny model under DDP's hook, on two ranks, in three alternating runs at a load of 21 to 29 on 32 cores:

| | Median step, ms |
|---|---|
| The graph decides, in every step | 1.71, 1.56, 1.57 |
| It only refuses, in eight | 1.14, 1.10, 1.15 |
| 0.7.0, one run | 1.12 |

Looking in every step was timed within each run, switched on and off every ten steps, since whole runs differed by more than its cost. These are median steps in ms, off and on, in three runs of two ranks at a load of about 32 on 32 cores:

| | `average_gradients` | DDP's hook |
|---|---|---|
| 612 parameters | 1.17 and 1.49, 0.82 and 1.00, 0.96 and 1.15 | 1.07 and 1.39, 0.90 and 1.15, 0.83 and 1.03 |
| A million | 13.0 and 13.4, 11.1 and 11.6, 10.0 and 10.5 | 14.5 and 15.1, 12.5 and 13.4, 13.2 and 13.7 |

Reading the graph takes 16 µs in a loop by itself. The models have the bits that they had without the check. Of the losses in `tests/training/test_torch_losses.py`, 18 means by rows pass, 13 others are refused, and 3 are missed.

## Wrong guesses

- Sets of divisors missed `cross_entropy(...).mean()` on a rank with one token, whose 1 was taken for the second mean's. They are now counted.
- The first version compared all steps since the last averaging. A replica that joins between them has fewer, and would have differed from its twin. So checkpoints now hold them.
- Reading a saved tensor runs a checkpointed block again, which could update batch norm twice. Such a tensor is now passed over.

## What is left

A divisor that is not read counts by rows, with no refusal: one in compiled code, `shared_backward` or `autograd.grad`, or in a factor such as weights that were scaled beforehand. Nor is a mask's compared between ranks with other rows.
Nor is one that shows only before `drumline.torch` is imported, or over 1,024 batches before the averaging.

A sum of several batches' losses is taken for one batch's if another loss had a backward pass in the step before, so an uneven batch in it is refused. A loss divided by a rank's own running count of rows is refused after the first uneven batch, and does depend on `workers`.

Only a statement for every loss would close those. It would refuse every PyTorch program that 0.7.0's manual shows, though nearly all are means by rows. A default of rows is no statement, and is what we have.

An independent check (a model) trained 38 ordinary losses on two ranks. Two were refused although they are means by rows: both add up each row's own quotient in a Python loop, as for sequences of several lengths. In a graph, that looks like several heads with a mask each, so they must state `gang.batch_rows`.

## Plain DDP still counts ranks equally

Without `weigh_by_rows`, DDP counts an epoch's short batches like full ones. Four ways to end that were weighed, by reasoning and not by building them:

| Option | Why not |
|---|---|
| Give every plain wrapper the hook | A loss that is a sum, or that the loop scales by its own share of the rows, is right with equal counts. Those would become wrong in the same steps, with no error. The hook also rounds differently |
| Use the hook where the graph shows a mean by rows | The graph would decide again. `loss.mean() * own_share` shows such a mean too |
| Refuse the first uneven batch of such a mean | It ends nearly every plain DDP program after its first epoch, for an error in one or two steps of each |
| Make the batches even | That drops or repeats rows |

The check of divisors no longer costs plain DDP an exchange. The first bucket of under 1 MB carries its bits, and they are compared after the pass. Nine forms of DDP on three ranks kept 0.8.0's bits, with and without a killed member. The gain was counted in calls, one sum in a step for two, and not timed.
