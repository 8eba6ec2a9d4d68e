# Sharing slots between gangs, batch work and actors

## The problem

Gangs need all their slots at once, and must hold none while they wait. Batch work should fill every gap, yet
neither may starve the other. It must cost the same at 1,000 nodes as at 100.

## The ledger

Each node has two numbers: `free`, and `firm`, which is what would be free if all batch work were revoked and
all lent slots taken back. Gangs and actors are admitted against `firm`, batch work against `free`. Every
promise (a gang's reservation, a poorer job's claim, a lent slot taken back) is subtracted from `free` at once,
and a node that goes negative revokes batch leases until it is not. A reservation lives only in the leader's
memory, so a dead leader cannot leave one behind. Nodes are filed by `free`, so a grant scans nothing.

| Who wants the slot | Grace | Why |
|---|---|---|
| A gang | 1 s | The reservation idles other slots meanwhile |
| A poorer job or pool | 10 s, doubling each time that job is cut short in a row | With a fixed grace, two long tasks taking turns on one slot would never finish |
| A task whose `get` has returned | None: it is only asked | The first version gave 10 s, so a long task was killed because its neighbour woke |

A reservation ends within the 1 s, or after 5 s if a chosen node does not answer. A gang with rows starts with
its slots lent, so its members start while the batch work in their way finishes. Waiting for that work first cost
120 ms before the nightly job's first step, and a restart stopped the executors that were remaking its rows.

## Order

A restarting gang goes first, and other gangs are held back for 5 s after an abort so that it can ask. Smaller
gangs may pass one that does not fit for 15 s. After that they wait, but only if the end of the running gangs
would make room for it: otherwise a long-lived actor could block the whole queue. When gangs have shut a job's
batch work out for over 2 s, it gets the slots before the next gang, for half as long as it waited and 60 s at
most. A single task longer than that can still be cut short by an endless stream of full-size gangs.

These times are reasoned, and only the chosen ones were measured.

## Measured

`python -m tests.simulation.load` runs the state machine in simulated time with 20 jobs. Gang jobs run three
gangs of 4 to 256 (scaled to the cluster) for 5 to 20 s each. Batch tasks take 0.5 s. Workers start at no cost,
so real clusters will be somewhat less busy.

| Nodes | Batch jobs | Slots busy while work waits | Gang wait, median and worst | A lease's end | A tick | Admitting a gang |
|---|---|---|---|---|---|---|
| 100 | 6 | 98.9% | 5.7 s, 19.9 s | 33 µs | 97 µs | 70 µs |
| 1,000 | 6 | 98.8% | 7.1 s, 23.1 s | 21 µs | 135 µs | 314 µs |
| 1,000 | 0 | 91.4% | 9.5 s, 28.8 s | | 50 µs | 312 µs |

What still grows with the nodes happens once for each gang or job: choosing a gang's nodes, checking versions,
telling every node that a job has started or ended (100 nodes a tick, coalesced), and the last prune of a run.
A pool's notice lists all its leases, so a pool of over 64 gets one notice a tick.
