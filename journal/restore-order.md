# The order in which state comes back

## The problem

In 0.3.0, `track` restored at once, and the code above the batch loop ran on the step's state with some numbers wound back.
So code that ran again saw other values than the first time. Four small programs showed it, each after one killed member:

- A first learning rate, read below `track`, was the decayed one. The run ended with other weights and no error.
- A warm start compared tonight's model with a baseline that was now half-trained, and published a broken model. `init_from`
  filled only a generation that began at step 0.
- After `add_param_group` or pruning, `load_state_dict` met an object of the old structure and raised, at every restart.

Resizing paid for it too, with a reader of bytecode that guessed what each value was computed from: see [resizing](resizing.md).

## The rule

Set-up runs, the epoch's first state returns, the code above the batch loop runs, and the step's state returns. Only the last
option was built, and the others have no figures.

| Option | Why not |
|---|---|
| Keep the order, and store what set-up derived from tracked state | Nothing shows what was derived. 0.3.0 did it for exact copies only |
| Skip the code above the batch loop | A frame cannot be moved to another instruction, and that code opens files and makes iterators |
| Save only between epochs | One epoch of the nightly job is too much work to lose |
| **Save the epoch's first state with each step's** | Chosen |

The journal had rejected this option because it "doubles every checkpoint". It need not. The first state is copied once in an
epoch and handed to the node's store once. Later manifests name the same parts, and a holder shares a large part's file between
checkpoints. Parts under 256 KB lie in each checkpoint's own file, so a holder does write those again, from its own disk.

What `init_from` filled in is kept in the same way, in every checkpoint of the run. A pointer to the other run's checkpoint
would be smaller, but that checkpoint may be deleted, or replaced if the two runs share a name.

## Short epochs

A copy at every epoch's start would dominate a run of many short epochs. So rank 0 says, in the flags of the collective that ends
an epoch, whether the next one keeps its first state. It does unless the last two epochs were short, and a snapshot that falls due
in such an epoch waits for its end. With `checkpoint_every` in steps, it is also kept whenever a multiple is near. The decision
changes when a checkpoint is taken, and never what the program computes. A single short epoch counts only if it read all its
batches, since it may have been a warm-up. A long epoch after two short ones has no checkpoint before its end.

## What it costs

`benchmarks/training/epoch_starts.py` gives a member's CPU time outside the loop's body, as a share of the time inside it. Each run took
18 to 33 s, with Adam and the default interval. These are the ranges of three alternating runs on a host with a load of 40 to 100. The
new code also has the exact check of repeated steps, which was not measured apart.

| Model | Epochs | 0.3.0 | Now |
|---|---|---|---|
| 2 small layers | 4 | 7.6–8.4% | 6.5–7.9% |
| 2 small layers | 40 | 7.8–8.1% | 6.5–7.3% |
| 100 small layers | 4 | 2.8–4.0% | 3.1–3.9% |
| 100 small layers | 40 | 10.4–11.2% | 3.7–3.9% |
| 100 MB in 8 layers | 4 | 1.2–1.4% | 1.5–2.9% |
| 100 MB in 8 layers | 40 | 2.0–2.6% | 1.2–2.3% |

Short epochs are cheaper than they were, since 0.3.0 made its marks in every epoch. The large model's four epochs cost 0.3 to 1.5 points
more, which misses the aim of 1% in two runs of three. The likely cause is the first copies, which a run of 24 s cannot pay off: the
first epoch's is made before the optimiser has any state, so the second is expected to be cheaper than it is. The first four rows
were measured when a second epoch always kept its state.

A later snapshot in an epoch does not pay for the first state. In `carried_state.py`, its median took 51 to 55 ms for the large model,
against 42 to 50 ms with 0.3.0, and 3.1 to 4.5 ms for the smallest, against 3.0 to 4.4 ms. A member holds the copy until the epoch's first
snapshot.

With habits added that read state below `track` and above the batch loop, and that prune or add a buffer, 120 generated loops gave
the same bits with and without faults.

## Structure

The carried state restores structure, since it saves every attribute that changed. It now goes before `load_state_dict`, and
again after it, because an optimiser's `load_state_dict` replaces its `param_groups` and so cuts off the loop's names for them.
On `resume=True`, 0.3.0 loaded last so that an edited class could take over old state, and lost those names in silence. Now an
object is loaded a second time only if the carried state has changed its `state_dict`.

With structure first, a model that set-up now makes wider would silently take its old width. So checkpoints hold the shapes that
set-up made, and `track` compares them.

## What was left as it was

- **`gang.step` in set-up** is the step that the generation goes on from. By the rule it would be 0, and that was written first.
  But programs print it there, and use it to write a header or open a tracker's run only once. With 0, each restart would do that
  again. So it describes the generation, as `gang.generation` does, and a constant computed from it differs after a restart.
- **Runs that began under 0.3.0 or earlier** keep the old `track` to their end. The manual of 0.2.0 had programs read their counters
  from a tracked dict in set-up, and a checkpoint holds only what differs from set-up. Their later epochs do get a first state.
  Twelve runs that the real 0.2.0 and 0.3.0 had stopped at steps 6, 14 and 20 were resumed and then killed twice. All ended with
  their release's bits.
- **A final checkpoint** has no first state. If the function left its loops in mid-epoch, the code below them has run too, so a
  longer run goes on from the state at the loop's end.
- **A run without a loop, and a booster,** are restored in `track`, since no later place would do.
