# A member's further slots go on with its loop

## The problem

On a gauge of three machines, [helpers](helpers.md) took 1.6 to 1.7 times the step of bare sockets. Two thirds of the difference passed before the first piece, while the member described its state and sent it.
A fork that runs the loop itself, with the same sums, needs no message and wakes with the member. A rough patch gained 12 to 20%, but a loop that logged wrote 385 lines for 100 steps.

So the design trusts no fork. Two rules make it safe, and whenever a fork breaks one, helpers go on in the same call.

## A fork has no effect

| Way | Verdict |
|---|---|
| The [replicas'](spare-hubs-and-replicas.md) file guard | It judges opens by name. Temporary files pass, and so do writes to open descriptors and shared memory, which a fork inherits |
| Patch `print`, `open` and the like | A list, which native code passes by |
| **The kernel allows only a few system calls** | Chosen. Inherited descriptors lead to a sink, and shared memory is read-only |

Writes to the sink pass, so a loop that prints or logs stays in lockstep. Inside the function they end the fork, or some pieces' lines would vanish.
A fork cannot even write to the relay's memory, so the member makes the offer. We did not build an offer by the last finisher: the member begins last, and so often ends last, and a fork killed in mid-offer would cost a restart.

## A piece counts only if its fork had the member's state

| When the states are compared | Verdict |
|---|---|
| Before each snapshot, as for replicas | Other ranks have used the sum, so a difference needs a restart |
| After the offer, off the critical path | Likewise |
| **In each call, before the offer** | Chosen. Every process makes its own digest at once, and nobody waits for another's |

The digest has what a helper would be sent, less the scratch space, and the probe's answer. We first [left the probe out](bugs/forks-in-lockstep-had-state-that-no-digest-showed.md), which gave wrong bits.
For the nightly model, with cold caches on a busy host:

| The digest without the probe | µs |
|---|---|
| The helpers' checks, as they are | 484 |
| Unchanged holders in one pass of Python | 357 to 399 |
| The same, warmed before the sleep for the sum | 340. The caches are cold again after any sleep |
| **Holders, libraries' names and the environment in one native call** | 158 |

## When there are forks

A start holds up the whole gang, so all ranks start in the same calls: the ninth, then each 256th and an epoch's first. The gap doubles each time forks last under 128 steps.
They outlive snapshots, checks and epochs, since they hear of none: the member posts each batch, and each sum's number. One that is five steps behind ends them all.

Memory is not bounded within a step, since no limit of the kernel's covers inherited pages that a fork changes. So only a member of up to 1 GiB forks, and the node and the kernel end forks before anything else.

## What it gains

Both tables compare one build with itself, with the forks' start turned off. So helpers have all their newest changes. The bits were equal in every turn.

**On 48 real machines it took 13 ± 1% off the step.** The gang had 64 workers of 4 slots, and real rows. Mean ms, in three alternate rounds:

| Bare sockets | 0.8.0 | Helpers | Lockstep |
|---|---|---|---|
| 8.82, 8.95, 8.99 | 14.87, 17.92, 15.65 | 14.28, 15.28, 15.55 | **12.26, 13.56, 13.43** |

**On the gauge it gained only 5.1 ± 1.3%,** and lost in 3 pairs of 24. Each row has six pairs of turns on a quiet host, of 600 steps or 300 when robbed, and lockstep always went first. Mean ms, with standard errors:

| | Script | Helpers | Lockstep | Gain | The worst pair |
|---|---|---|---|---|---|
| Calm | 5.46 | 6.95 | 6.60 | 4.9 ± 1.6% | 0% |
| Robbed | 12.25 | 15.91 | 15.12 | 4.8 ± 3.2% | -9% |
| Calm, with rows | 5.43 | 7.81 | 7.39 | 5.0 ± 3.7% | -7% |
| Robbed, with rows | 12.56 | 17.82 | 16.80 | 5.6 ± 2.2% | 1% |

The gauge's imitation of a host writes to shared memory, which would end every fork. So it was given one more line, which lets `mprotect` pass over its own mapping.
The rough patch gained more there, but it had no probe, compared states after the offer, and met slower helpers.

## What is in the way

The step is still 1.47 times that of bare sockets on real machines, and 1.2 to 1.4 on the gauge. Before its first piece a member spends these µs of processor time, by timers that add some of their own, on a busy host:

| The update | The loop | The call's start | The digest | The probe |
|---|---|---|---|---|
| 102 | 128 | 289 | 140 | 229 |

Some of the probe's time only warms the caches for the first piece. With 16 pieces on 4 slots, the forks cannot make up a delay that is shorter than a piece.

## What was not built

Forks end at any other collective call, at validation, and at rows other than the loader's batch. Gangs without relays have only helpers. PyTorch's steps were not timed.
