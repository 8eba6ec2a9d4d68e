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

GAINS

## What was not built

Forks end at any other collective call, at validation, and at rows other than the loader's batch. Gangs without relays have only helpers.
