# One exact check of repeated steps

## The problem

0.3.0 had two checks. After a restart it compared 64 samples of three arrays for each tracked name, with a margin of 1% of
how far they had moved. A move compared digests of all state. The margin failed both ways, and two small programs showed it.

- A model whose first three arrays are frozen lost state in silence, since no sample ever moved.
- A bias in front of batch normalisation has a true gradient of 0, and AdamW scales its rounding noise up to a whole step. When
  the job went on with `ATEN_CPU_CAPABILITY=default`, that bias differed by far more than 1%, and a sound run was stopped.

No margin serves both. So the check is now exact, and whether rounding may differ is a question about the machines.

## When bits may differ

Each member digests what decides its rounding: the processor's kind and model, its threads, the versions of Python, the C library and
the numerical libraries, and the variables that choose their kernels. A sum spreads one rank's rounding to all, so the driver joins
all ranks' digests, and waits for a step's last summary before it judges the step.

The numbers are compared first. Equal bits count as a match on any machines, and other arithmetic only excuses a difference. So naming
too much, such as the processor's model, costs nothing unless the run has both lost state and changed machines.

Versions come from the names of installers' folders, and not from `sys.modules`. A library that the loop imports late is loaded
in the first run of a step and not in its repeat, and would have turned the check off. Libraries outside the list are not noticed:
if one of them rounds differently after an upgrade, the run stops, which is the safe side.

Records of later steps are dropped when a gang with other arithmetic saves a checkpoint. Otherwise a third generation, back on the first
machines, would be compared with steps that had started from other numbers.

## Timings

A tracked array of timings differs in every repeat, and must not stop a run. Only the last option was built.

| Option | Why not |
|---|---|
| Excuse floats once the clock has been read | Nearly every loop reads it, so lost state would be excused too |
| Replay the clock's readings | It means patching `time` under every import, and misses native clocks |
| Repeat twice, and excuse whatever differs both times, as moves do | Set-up that draws an unseeded constant also differs both times. Its model is ruined by a restart, and 0.3.0 stopped it |
| **Repeat twice, but only if the model has repeated** | Chosen |

"The model" is one more digest, of the step's largest sum and of the parameters of tracked modules and DDP wrappers. A timing does not
reach the gradient, and a changed constant does. If that digest differs, the run stops at once. Otherwise one more generation tells a
timing from a lost total, by the same `Judge` that moves use. Its names are kept, so later restarts need no further generation.

A timing inside the largest sum still stops a run that tracks no array, or that also tracks timings. In `[gradient, rows, seconds]`, nothing but
a guess says which element is which. The error names that cause.

## What is stored

0.3.0 kept samples of at most 8 ranks and 12 arrays. A record now has one digest for each name over all ranks, so it covers every rank and
has the same size for 2 and for 1,024. The error therefore no longer names a rank. A tracked object has at most 32 names, past which neighbouring arrays share one.
Samples of 0.3.0 cannot be compared with digests. We first judged that the sampler was not worth keeping for three steps of one resume. That was wrong:
of 58 generated runs that 0.3.0 began, three lacked state, and resumed with other bits where 0.3.0 had stopped them. Refusing all old checkpoints would break the
promise that they resume, and nothing in a checkpoint shows what it lacks. So the members of an old run sample their first three steps as 0.3.0 did, and the
driver compares with the stored margin. An exact comparison is not possible, since 0.3.0 did not note the processor. The samples stay in the record until a later step is saved, so
a second resume is refused too. Begun again by the real 0.3.0, the three were refused twice each, and the 32 that 0.3.0 resumed exactly kept their bits. Another 14 were wrong
under 0.3.0 with no error, and this check cannot do better than it did.

## Cost

Digests read every tracked byte three times for each checkpoint, where samples read almost none. With a frozen backbone that alone could
pass 1% of the time. So their time is added to the next snapshot's cost, and the default interval stretches until both together take 0.6%.
The price is that a fault loses more steps. A fixed `checkpoint_every` pays the whole difference.

Digesting only the third step would cost a third as much. It was not built, since a run that is saved at every step or two would never be checked.

| Model, tracked with Adam | One summary | Comparing parameters | Capturing a snapshot |
|---|---|---|---|
| 2 small layers | 0.22 ms | 0.04 ms | 0.56 ms |
| 100 small layers | 9.0 ms | 1.6 ms | 14.9 ms |
| 100 MB in 8 layers | 6.2 ms | 2.0 ms | 7.4 ms |

These are the least CPU times of 15 calls in one process, on a busy host. A member finds its arithmetic once, in 0.8 ms.

`benchmarks/training/repeat_check.py` trains on two ranks at the default interval. It gives the share of a member's CPU time that passes between two loop
bodies, which also holds the reading of batches and the snapshots. Digests of sums added at most 0.07%. These are three alternating runs, on 32 cores with a load of up to 80.
The new code also keeps each epoch's first state.

| Model | Run | 0.3.0 | Now |
|---|---|---|---|
| 2 small layers | 15 s | 3.74, 3.98, 2.31% | 2.43, 2.58, 2.87% |
| 100 small layers | 15 s | 2.06, 2.38, 1.98% | 3.10, 3.00, 5.95% |
| 100 small layers | 75 s | 2.04, 1.51, 1.18% | 2.32, 1.75, 1.73% |
| 100 MB with Adam | 50 s | 0.97, 1.18, 0.53% | 0.78, 1.40, 1.12% |
| 400 MB, nearly all frozen | 50 s | 0.59, 0.73, 0.54% | 0.96, 1.58, 1.11% |

So a run of about a minute pays under 1% more, but one of 15 s with many small tensors can pay more than that. The first snapshot's cost counts for a third, since it is
cold, and the interval goes by the cheapest of the last three. So the discount lasted for three intervals. It now holds only for the first, and a tensor's digest makes fewer
calls. For 100 small layers and 15 s, three alternating runs then gave 3.25, 1.38 and 1.65% with 0.3.0, 2.01, 2.42 and 1.83% before these changes, and 1.55, 1.55 and 1.61% after.
The two changes were not measured apart, and the large models were not measured again.

## A test that failed under load

`test_a_gang_stays_if_new_members_would_not_be_the_same[hidden total]` got another reason on a host with a load of about 100. On two cores
shared with six busy loops, it failed in one of four runs of 0.3.0, with "although node n2 is 1.7x slower, and a step takes 34.3 ms instead of
19.9 ms: the slowdown has passed". The load had changed the pace between the probe and the pause, so the first attempt ended before any trial. That
is the right decision, and the gang tries again after a wait. But the test took the first "gang stays" as the last word, and lifted the throttle.
It now waits for the attempt that gives its reason. It still requires that the gang never moves, and ends with a clean run's bits. Under the same load it passed five runs of five, two of them after a first attempt that ended in that way.
