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
- **So it looks in the first eight steps,** and at the first averaging if an accumulation puts that later.

## Figures

A tiny model under DDP's hook, on two ranks, in three alternating runs at a load of 21 to 29 on 32 cores:

| | Median step, ms |
|---|---|
| The graph decides, in every step | 1.71, 1.56, 1.57 |
| It only refuses, in eight | 1.14, 1.10, 1.15 |
| 0.7.0, one run | 1.12 |

On rows in the same order, that model has the bits of 0.7.0. Of the losses in `tests/training/test_torch_losses.py`, 16 means by rows pass, 13 others are refused, and 2 are missed.

## Wrong guesses

- Sets of divisors missed `cross_entropy(...).mean()` on a rank with one token, whose 1 was taken for the second mean's. They are now counted.
- The first version compared all steps since the last averaging. A replica that joins between them has fewer, and would have differed from its twin. Only the present step's are sent.
- Reading a saved tensor runs a checkpointed block again, which could update batch norm twice. Such a tensor is now passed over.

## What is left

A divisor that the first steps do not show counts by rows, as the rule says, with no refusal: one in compiled code or `shared_backward`, in weights scaled beforehand, or in a loss that a resume brings in later.

An independent check (a model) trained 38 ordinary losses on two ranks. Two were refused although they are means by rows: both add up each row's own quotient in a Python loop, as for sequences of several lengths. In a graph, that looks like several heads with a mask each, so they must state `gang.batch_rows`.
