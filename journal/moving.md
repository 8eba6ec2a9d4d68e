# Moving a gang off a slow machine

This is the design of 0.3.0. [Second copies](copies.md) have replaced its trial and its probe, and keep its judge and its file guard.

## The problem

A gang steps at its slowest member's pace. On one host, one slow machine took a run from 32 s to 105 s while sound slots
stood idle. A restart would cure that, but a restart is forced on us and a move is our choice. The check of repeated steps
stops a run whose state did not come back, so a move built on a restart would turn a slow run into a failed one.

## How to move

Only the last design was built. The others were rejected by argument, and have no figures.

| Design | Why not |
|---|---|
| Abort at a checkpoint, and admit again | There is no way back if state is lost, or if the new nodes are no faster |
| Replace only the slow ranks | Survivors and newcomers would differ in ways that [restarts](restarts.md) already showed, and links would have to form again inside a live process |
| A whole second gang that catches up while the first trains | It needs twice the slots. Both gangs would also read each rank's rows at once |
| **The old members wait, and new ones repeat their last steps** | Chosen. It needs only the slots that are new, and every failure has the same cure: let the old members go on |

The price is that training stands still during a trial: about 0.4 s on one host, and about 2 s with 64 members on real
machines. A trial takes its own generation number. Reusing one number for several trials would have kept
`Result.generations` low, but a late message from a dropped trial could then have passed for the next one's.

The controller ends the old members only once the switch is durable. Ending them first would let a leader's death in that
instant turn the move into a restart. The simulator has that order as a planted defect.

## What counts as the same

The [summaries of the three repeated steps](repeated-steps.md) cover only tracked arrays. A move needs more: a total
that depends on hidden state may never touch the model. Comparing checkpoints' pickles would not do, since they depend on
which objects are shared. So members digest their live variables by value.

Nearly every real loop also keeps timings, which never match. Excusing all floats once the clock has been read would excuse
that total too. Instead, a variable that differs gets a second trial. A clock reading differs between the two trials, and
lost state is lost in the same way in both. It costs one more trial, once for each run.

Two things went wrong here:

- **Refusing to move with any unsaved object.** The fault suite's gang never moved, because a `struct.Struct` cannot be
  pickled. Locks and struct formats are now passed over. Other such objects still keep a gang where it is.
- **Our own benchmark** reset a counter to 0 when `gang.generation` changed. A move would have changed its result, so it
  would have been refused. The benchmark now keeps clock readings there.

## Set-up code that writes files

A trial runs `fn`'s set-up again beside a live gang, and by our choice. An audit hook stopped Python's own overwrites, but
not those of Polars, `torch.save` or a shell command. Only the hook and the last design were built.

| Design | Why not |
|---|---|
| Landlock, or a read-only mount namespace | A member that passes its trial must write again, and Landlock cannot be lifted. A namespace needs rights that containers often lack |
| A sandboxed rehearsal before the real trial | A second start for each move, and a denied `rm -f` that nobody checks would pass it |
| Stay if `/proc/self/io` shows that the first members wrote in set-up | It counts a harmless append, and misses a removal, or a write that happens only once the file exists |
| **A seccomp filter that asks a supervisor** | Chosen. It sees each call with its path, in children too, and the supervisor can start to allow everything |

The supervisor is a process. A thread would never answer a library that opens its file with the GIL held. It starts
in 0.04 s and has 6.5 MB of its own. After the move, opening a file for writing takes 15 to 24 µs instead of 3.5 µs, over five
runs of 2,000 calls on a busy host. The Arm call numbers have not been run.

## When to move

A rank's own times cannot tell a slow machine from slow code. The nodes' own samples are a mean of about 20 s, and are
the same for all nodes of one host. So a slowdown only triggers a probe, in which all members run one loop for 0.2 s and time new
connections. Waiting until the loss equals a move's price is the ski-rental rule.

Real machines corrected three guesses:

| Guess | What happened | Now |
|---|---|---|
| A slow machine shows in its ranks' arithmetic, and otherwise only links need probing | Ten busy loops on a 4-core machine took the step from 3.9 to about 5.2 ms for 25 s, and nothing moved. That run had no trace, so this guess is the likely cause and not a proven one | Cores are probed whenever a step is a fifth slower. The same fault then caused a move |
| The loss should reach the price of two trials | The first trial began about 6.5 s after the fault | The price of one |
| Whatever passes a threshold is to blame | A node 1.9 ms farther was left along with one 4.9 ms farther. With busy loops on one node, four others were blamed too | Only the worst are blamed, links are timed before any member computes, and a delay must fit the time lost. The last two have not run on real machines |

## Results

All are single runs, and each ended with the clean run's bits. The nightly job needs two trials, since it keeps timings.

| Where | Fault | Step before, struck and after (ms) | Moved after | Back within a tenth after |
|---|---|---|---|---|
| 32 machines, 64 members | One is 5 ms farther | 3.8, 9, 3.9 | 11 s | About 12 s |
| The same | Ten busy loops on one | 4.7, 6.6, 4.3 | 11 s | About 12 s |
| One host, 4 members | One node is 5 ms farther | 1.2, 4.4, 1.0 | 4.6 s | 4.4 s |
| The same, with a smaller model | One node runs a third of the time | 0.34, 1.3, 0.32 | 4.0 s | 4.1 s |
| The same with the nightly job, while other work filled the host | The same | 0.86, 3.8, 0.78 | 6.5 s | 22 s |

In the last row two clean runs took 25 and 33 s, so the host's own drift was larger than a tenth. At the `host` size, on a quiet
host, three runs took [1.09, 1.11 and 1.26 times the clean run](earlier-figures.md#one-host-during-030), against a target of 1.15.
A later pair took [1.18 times](earlier-figures.md#a-slow-machine-in-030).

With nothing wrong, 70 s on the 32 machines had no trial. Nor had 19 minutes of four members on the busy host, which cost
eight probes.

Forty runs of `random_runs --moves` met 65 faults, 43 of them in mid-move, and broke no promise. Nor did 4,000 seeds of the
simulator, with over 10,000 moves at the controller.

## A threshold that sat on the expected value

The test of a far node failed under load, and then every time on two cores, with no event at all. We first blamed the probe's dial timeout, and
lengthened it. The cause was the rule that a delay is new only if it costs a step half its round trip. Two ranks exchange at the same time, so a new
delay costs them exactly that half, and noise decided. Once a probe blames nobody, the slow pace counts as usual. The rule now asks for a third.
A quarter blamed a node that had always been far.

## The file guard after the switch

A second reading found two ways in which the filter could fail a run that had moved. With its supervisor killed, every write failed with
`ENOSYS`, which counted as the function's own error. The member now keeps the listener open, so such a call waits, and the kernel kills the
member when the supervisor's pipe closes. And a handled signal ends the wait for the supervisor with `EINTR`, which Python's `os.rename`
raises: 132 of 5,000 renames failed under a timer of 1 ms. `SA_RESTART` would avoid that but break timeouts by `SIGALRM`, so a gang that handles a recurring signal stays.

## An hour with no fault

Eight members of the nightly model ran for 3,628 s and a million steps, on four of six shared machines of 2 cores. We slowed nothing, but the
machines were not steady: the step drifted between 2.3 and 6 ms. There were four trials, and each became a move. The figures are mean steps, in ms.

| Blamed | A minute before | The last 4 s | The minute after | Five minutes after | Training stood still, s |
|---|---|---|---|---|---|
| One node 2.7 ms farther | 4.2 | 5.9 | 4.7 | 4.7 | About 1.2 |
| Two nodes 1.8 and 1.9 times slower | 4.4 | 4.7 | 3.3 | 3.3 | 0.9 |
| One node 1.8 times slower and 4.8 ms farther | 2.6 | 4.8 | 3.4 | 3.5 | 0.3 |
| One node 4.1 ms farther | 4.3 | 4.9 | 4.1 | 4.3 | 1.5 |

The pauses took a thousandth of the hour, and the gang did not flap. **But only the second move is sure to have paid.** The others answered a spell of a few seconds.
They paid if it went on, and we cannot see what the old machines did next. After the third, the step stayed a third longer than it had been before the spell.

A trial is judged against the slow pace, and not against the usual one, so a gang can settle for machines that are worse than its old ones will be again. Waiting 5 s
in place of 2 would pass over more such spells. It would also lengthen a run with a really slow machine, which already misses its target, so we did not try it.

One move in a run of 64 members on 32 machines was followed by steps of 18 ms, against 14.7 before it. The whole cluster was slowing at the time. Its second trial
took twice as long as its first, and only a first trial's pace is judged. Judging both is the next thing to try.
