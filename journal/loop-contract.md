# Restoring a run only to a state that it was really in

## The problem

0.5.0 guessed what a loop meant. It undid a `break`, read bytecode for limits and stop flags, and repaired set-ups that
had looked at `gang.step`. Each round of fixes added cases, and the list of known issues grew from 78 to 81. A study
(by a model) wrote 30 loops to probe this, and ten more against its own proposal. Of the 30, 0.5.0 was silently wrong in 3
after a kill, 3 after an interruption and a resume, and 9 after an extension.

## What was chosen

The contract is in [the manual](../docs/training.md#what-a-restart-and-a-resume-promise). Three things carry it.

1. **A record of what set-up made** (`member/set_up/record.py`): a graph with a digest for each object, and copies of the
   small ones. A later start walks its own graph beside it. In a restart the first values are put back before the baseline
   is made, so the checkpoint's changes apply to the very objects that they were taken from.
2. **One snapshot where Drumline ends the loop** (`member/ending.py`), before the function can see that end. Only that
   can be extended. Nothing is undone any more.
3. **Edits are differences between two records,** with the instructions of the loop as one more value.

## Results

Each loop ran on a gang of three, against an uninterrupted run. The first two columns are the study's.

| Right / refused / silently wrong, of 30 | 0.5.0 | The prototype | Now |
|---|---|---|---|
| A killed member | 27 / 0 / 3 | 26 / 3 / 1 | 29 / 0 / 1 |
| Interrupted, then resumed | 27 / 0 / 3 | 24 / 5 / 1 | 28 / 1 / 1 |
| More epochs or a higher limit | 19 / 2 / 9 | 11 / 18 / 1 | 15 / 14 / 1 |

The wrong one calls libc's `rand()`. Nine of the 14 refusals are of loops that end themselves. The study's further loops
are all right after a kill and after an interruption, the one with an unseeded float included, and none is silently wrong
after an extension.

Real 0.5.0 stored 19 of the loops. Every interrupted run resumed exactly, through one more kill, and every finished one
returned its result. One whose code below the loop rescales its weights was extended from the rescaled ones, as that
release documented.

From the loop's start to its first step, on a loaded host, three runs each:

| Set-up | 0.5.0 | Now | The record |
|---|---|---|---|
| One small array | 0.08 s | 0.07 to 0.08 s | 0.8 KB |
| 32 transformer layers with Adam | 0.36 to 0.43 s | 0.39 to 0.60 s | 36 KB |
| A vocabulary of a million words, and 200 MB of constants | 3.0 to 3.2 s | 3.2 to 3.9 s | 0.9 KB |

The record is handed over once in each generation. A step does no more work than before.

## Options, and what was wrong with the first ideas

| Question | Tried or weighed | Why not |
|---|---|---|
| `gang.step` in set-up | Refuse any read, as the prototype did | It stops programs that only print it |
| | Always show 0 | Every value is then right by construction, but `open(log, "a" if gang.step else "w")` would empty the log |
| | Show the true step, and put the first values back | **Chosen** |
| Telling a clock from a lasting difference | Start the gang twice at each restart, and keep every float or text that differs again, as the prototype did | Most programs read the clock in set-up, so most restarts would pay for two starts. A new copy of a rank cannot start twice. An unseeded float stayed silently wrong |
| | Recognise what describes a process (clocks, ids, paths), put all else back, and start twice only before a refusal | **Chosen.** What is not recognised comes back, which is the safe side |
| Comparing two set-ups | By name, as the prototype did | A new key that points to an old object renames all that lies below it, and an object that only the first set-up made cannot be built |
| | By walking both graphs together | **Chosen** |
| Which differences are edits | All of them | `args.resume` and `EPOCHS` differ in every ordinary resume |
| | All but those that equal the old and new limit | A loop that treats its last epoch specially was then silently wrong. A first version of this also let a scheduler's `T_max` pass |
| | Those that the loop's code can reach by name | **Chosen.** Library objects and dicts count as read whole |
| An edit that `changed` leaves out, beside one that it names | Keep its first value | Naming `lr` but not the optimiser's copy of it would do nothing, in silence. So it is refused, and `"not name"` keeps it |
| A named value that the loop also changes | Always refuse | A loop that sets `group["lr"]` from `args.lr` in each step could never get another rate. It is refused only if no other edited value applies |

Memory from `np.empty` can differ from the first start's and still be the same in two later ones, which would look like a
lasting difference. So the second start has the allocator fill new memory (`M_PERTURB`), and such a buffer differs again.
Filling it in every start was dropped, since a function with no loop would pay for it throughout.

To know that a program is unchanged, a resume also compares the environment variables that its code names. The first version
wrapped `os.environ` to see the reads, which broke `torch.compile(fullgraph=True)`.

Constants used not to be stored at all. The record would have put tokens into checkpoints and messages, and brought back
expired ones, so a text that looks like a credential is left out.

## What it leaves

- A named edit applies from the checkpoint on, so it does not give the bits of a run that had it from the start.
- A value from `gang.step` cannot be told from an edit if the program has changed too. That resume is refused until
  `changed` says which it is.
- A finished run of 0.5.0 goes on from its tracked state as the function returned it, since it has no other.
