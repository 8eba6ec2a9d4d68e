# The night under churn

`benchmarks/faults/storm.py` runs the nightly job on 24 logical machines in three zones. Sleeps stand for most of the work, since the machines share a host.

## Preprocessing nearly stood still

With a machine lost every 10 s, the first step came after 147 s, against 40 s in a clean run. Training then kept 86% of its pace, since its rows have second copies.
A reducer needs every map. Each loss took 2 to 3 s to notice and 7 s to make its maps again, and by then the next machine was gone.

| Option | Result |
|---|---|
| Shorter maps | Not built. Noticing a loss would still take a third of the time, and at 40 TB one machine holds thousands of maps |
| Reducers go on with the maps that there are | Not built. They would hold their slots and memory while the lost maps need both |
| Always copy shuffles | Not built. It doubles a calm night's traffic and disk |
| **Copy them after two losses within a minute, if they fit in half of the spare room** | No scan task was made again, through 33 losses |

It uses the copies that rows already had. A second pass of a wide shuffle gets none, since it is read at once.

## A program that starts again forgot its copies

With a loss every 5 s, the program's own machine went before the rows had second copies. Its successor adopted only one copy of each output, and did not know that machines were being lost.
One lost block then called for the maps again, and those were lost faster than they were made: over 100 were made again in one attempt. A successor now records both copies and counts its own loss,
and a stage that a recovery makes again is copied too. That case [still misses its target](bugs/churn-stopped-a-job-without-a-word.md).

## The table so far

Each figure is one run, with 2 GB of logs and `--seconds` of 60 to 90 in place of 300. Other work loaded the 32-core host to between 25 and 220, and equal clean runs took 112 to 176 s.
So the paces are rough, and those over 100% are noise. Every run that finished had the clean run's bits, and lost no saved step.

| Case | Pace over the job | Steps, from 20 s after the fault | Target |
|---|---|---|---|
| Short of memory: in preprocessing, under a member, outside the gang | 103%, 104%, 110% | 107%, 110%, 110% | 90% |
| Stalled, likewise. The load rose during the last two | 100%, 74%, 88% | 104%, 86%, 84% | 90% |
| Full disk, likewise | 105%, 104%, 105% | 105%, 110%, 108% | 90% |
| Slow link | Not run to its end | | 90% |
| A loss outside the gang every 10 s, before shuffles had copies | 84% | 98% | 90% |
| Any machine every 10 s, before and after they had | 51% with 1 restart, 53% with 5 | 86%, 57% | 75% |
| Any machine every 5 s | At step 519 of 3,129 after 450 s | | 50% |
| SIGTERM every 10 s | 64% | 58% | |
| A zone with the leader and the program | 78% | 86% | 67% |
| A job that takes ever more memory. Its first step already came twice as late, before that job began | 52%, with no restart | 58% | 90% |

In all but the full disks, nodes imported their libraries again for each new gang, as those with stores under 128 MB do. A restart then took up to 10 s on the loaded host. The benchmark's hook against that [took effect only later](early-start.md#where-the-time-went).

[Quiet nodes](quiet-nodes.md) and [stashes](stashes.md) have what came of this.

## With reserves, detours and copies of the next rows

Each is one run of `--seconds 60 --gb 0.5 --stable` at loads of 25 to 40, against clean runs of 73 and 75 s. All ended with the clean run's bits, and lost no saved step.

| Case | Restarts | Pace | Target |
|---|---|---|---|
| A zone, with the leader | 1 | 90% | 85% |
| A notice every 5 s | 0 | 90% | 95% |
| A silent loss every 5 s, with replicas | 0 | 87% | 95% |
| A silent loss every 10 s, with no room for copies | 4 | 61% | 60% |

With notices the first step came on time, and the gang never stood for half a second. Its steps were 15% slower throughout, while machines started and rows moved on the same host. Real machines may not pay that.
