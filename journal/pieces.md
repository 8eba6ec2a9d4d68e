# Sharing a node's work in pieces

## The problem

In a trace of 0.3.0's `night`, the mean member worked for 2.8 ms of a step, and each step's slowest for 7.7. Replaying it with each machine's work spread evenly over its members
gave 4.6 ms. So most of the tail is single cores, which the host takes away for a few milliseconds.

## The interface

| Design | Verdict |
|---|---|
| Give slow ranks fewer rows | The bits would depend on timing, and a core is slow for too short a time to predict |
| Go on without the last ranks | Other bits, and lost rows |
| One member for each node, with threads | A small model holds the GIL for much of its step |
| **`gang.map_reduce(fn, batch)`: fixed pieces that any member of the node may compute** | Chosen. It needs three changed lines in the user's loop |

A piece is of one rank's batch, and a batch's pieces are added first to last. That sum then takes the rank's place in the usual tree. Adding all of a node's pieces as they come would
save some copying, but the bits would depend on placement.

## A late member must hold up nothing

Three things tie a step to one member, and each is cut:

- **Its rows.** While a member waits for the sum, it puts the loader's next batch into shared memory. The others can then do all of its pieces before it wakes.
- **Its offer.** Whoever ends a batch's last piece adds that batch up, and offers it to the [relay](relays.md) in the owner's name.
- **Its result.** The relay keeps four, so a member may be that far behind.

A slow member that takes the last piece makes the step longer than if it had done nothing. So each member publishes its recent time for a piece, and one that is 1.5 times slower than
the usual leaves pieces that the others would end sooner. Repeating an overdue piece is not built: the prototype gained nothing by it (9.2 to 11.6 ms against 9.2 to 10.6).

Pieces of 1,024, 512 and 256 rows gave 7.85, 7.86 and 7.68 ms on three machines. Each piece costs a call of `fn`, which is dearer in PyTorch, so the default is 512.

## Checking the function

If `fn` reads anything that differs between members, the result silently depends on who took a piece. Documenting that would not do.

| Check | When | What it finds |
|---|---|---|
| `gang.rank`, `gang.batch_rows`, reports and collectives raise | Always | The commonest mistake, at no cost |
| The numbers and strings that `fn` names are hashed into the call's stamp | Always | A rank's own batch length as a divisor. That differs only in an epoch's last step, which sampling would miss |
| All ranks run `fn` on rows of rank 0, and compare results and state | The first three calls, then one in 1,021 | Other unequal state, clocks, private generators, counts and lists |
| Floats that `fn` wrote are set to NaN afterwards | The first three calls | Scratch space that the rest of the step reads |
| The batch's digest, from when it was shared | Always, while the sum is under way | A change in place that others did not see |

Forbidding every write would refuse the nightly model, which reuses its buffers. Hence "scratch space", and the check that nothing reads it.
State that comes to differ only between two checks is still not noticed until the next.

A run in which only rank 0 lowered its rate ended before that next check, with no word. So the tracked arrays that `fn` reads are now compared in each snapshot, as averaged parameters
are. Comparing all that `fn` can reach would refuse a trainer that also holds its own timings. So a check adds 1 to each array in turn, and sees whether the result changes.

Two PyTorch programs got past these checks. One unfroze its batch normalisation in step 5, so each mode of a module now counts as a function of its own.
The other's optimiser held a head that was not in the module, and never trained it. A GAN's loss rightly reaches parameters outside the module, and walking the
graph would cost every piece. So only parameters that an optimiser has stepped without a gradient are asked for in the next call, and one that has a gradient there stops the run.

## Sound functions that were refused

| `fn` uses | Why it was stopped | Now |
|---|---|---|
| A TorchScript module | Its executor rewrites a function after one profiled call, with gradients that round otherwise. The message blamed the clock | Members turn that off, with an empty fusion strategy |
| `HashingVectorizer` | It stores `id(stop_words)` at its first use, and that differs between nodes | Its pickle in a member leaves the address out |
| `functools.cache` | Members take other pieces, so their entries differ | A check computes up to 256 entries again. If they come out the same, the cache is passed over |
| A dict of tensors | Only arrays could be shelved | They are shelved as arrays, and `fn` gets tensors |

Warming TorchScript up before the check would have left the first step after a restart with other bits, under `all_reduce` too. `optimized_execution(False)` around
each piece did not help: once a call outside had made the rewritten function, pieces used it. The wheel for processors that we tried has no LLVM, and fuses nothing. One that has it loses fusion.

Passing over every cache would let through a helper that reads the weights, whose stale entries depend on who took which piece. That had been so for a cache with a
`maxsize`, which the check did not look into. Emptying caches for the check would destroy objects that set-up made through one. A cache whose entries do not come out
the same must be equal on all ranks, which suits a table that is drawn once. It refuses cached scratch buffers if members come to hold other sizes.

## What it gains

[Steps](steps.md) has the figures for 256 workers, for a slow core and for one host. On 3 machines with no rows, pieces took 8.7, 8.5 and 8.0 ms, where `all_reduce` through
relays took 9.5, 9.4 and 8.9. The prototype over plain sockets took 8.3, and MPICH 13.2.

The first version took 1.3 times as long as `all_reduce` on a loaded host: 1,128 against 876 µs for 512 rows, and 3,515 against 2,693 for 2,048. Commit 0289675 does less between
pieces, and digests the batch after the node's offer.

A batch of one piece has nothing to share, and still costs more. One member with 512 rows took turns of 50 steps, and its median step used 484 µs of CPU time with `all_reduce`
and 570 with `map_reduce`. Timers showed no single cause:

| Part | µs |
|---|---|
| Keeping and putting back the global generators | 15.3 |
| Seeding them | 7.6 |
| Shelving the batch, with both digests | 12.1 |
| The constants, and the function's name | 7.2 |
| Storing the piece's result, and adding up | 11.4 |

Copying the bytes of Python's generator, in place of `getstate` and `setstate`, took the first from 15.3 to 2.7 µs, and the difference from 86 to 75. The others are each a check, or what lets
another member take the piece. So on a quiet host, `all_reduce` is still the faster for such a batch.
