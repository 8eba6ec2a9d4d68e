# A shuffle that goes on without copies

## The problem

A reducer needed all of its maps at one moment. With a machine of 24 lost every 5 s and no room for copies, a study (by a model) saw 410 maps end and no reducer: noticing a loss and making its maps took 11 s.
Adding up a stage's bucket sizes needed such a moment too.

Without redundancy, a machine holds either a share of the maps or a share of the buckets. Losing maps costs their share of the input, and losing merged buckets costs all of it. So the maps' outputs must stay, and whatever else is kept must be small and safe to lose.

## The designs

| Design | Verdict |
|---|---|
| Push each map's parcels to the reducers' nodes, as Spark can | Not built. With the maps kept it is a whole second copy. Without them, one loss reads all input again |
| A stage of tasks that each merge some buckets of a fixed run of maps, as in Exoshuffle | Two passes [have it already](shuffle-by-bucket.md). One lost map still holds up its whole run, and in the simulator that was not enough. Shorter runs approach a task for each pair |
| Reducers run, and wait in place for a lost map | Not built. They hold the slots that the maps need, and one that streams gets only as far as the first hole |
| Parity over several nodes' outputs | Not built. Every byte would cross the network once more in a calm run |
| **A stash** | Chosen |

After a stage's second loss, an idle executor fetches what there is of a waiting reducer's parcels into its own store, without decoding them. The reducer then waits only for the rest. Each time that the rest has halved, the stash is added to.
The reducer reads the same bytes in the same order, and still checks their sum. A stash is a few objects, and the scheduler keeps only the set of maps that it lacks, which tasks share. It goes when its task is made, its node fills up, or the engine has no work.
A node's stashes take a quarter of its store's size in plain rows, or one task's input. The storm's 32 reducers are so few that this is three quarters of its shuffle. With the shape of 40 TB it was a tenth.

Bucket sizes are now added up as the outputs come, once machines are being lost. At first that began only when the stage itself had lost an output, which was always too late for a short one.

## In the simulator

`python -m tests.simulation.shuffles` runs the real scheduler through the night's stages, with no copies. It knows nothing of links, disks or sums. The figures are seconds until each row has been made: the median and the worst of 11 seeds, or of 3 for the large shape.
*Never* is past 600 s, or 1,056 s for the large shape. All columns keep a lost node's buckets together, as below.

| | The storm's shape, 30 s when clean: a loss every 10 s | 5 s | 3 s | 50 machines with their share of 40 TB, 176 s: every 30 s | 10 s |
|---|---|---|---|---|---|
| None of the three | 94, 184 | 229, never | Never | 206, 208 | 699, 729 |
| Only [early notice](quiet-nodes.md) | 39, 40 | 90, 115 | 473, never | 203, 204 | 597, 626 |
| Only stashes | 91, 152 | 176, 238 | 269, 396 | 206, 208 | 368, 428 |
| Only [doubling](quiet-nodes.md#running-long-tasks-twice) | 112, 174 | 357, never | Never | 205, 206 | Never |
| Notice and stashes | 39, 40 | 60, 94 | 120, 194 | 203, 204 | 306, 336 |
| **All three** | 39, 40 | 63, 74 | 105, 165 | 202, 202 | 296, 326 |
| With stashes of any size | 39, 40 | 50, 74 | 78, 119 | 202, 202 | 286, 306 |

Early notice decides the toy, and stashes decide the large shape. We had expected two passes to need no stash, since their split tasks are kept.

A lost node's buckets used to be made again on all nodes, so that each further loss had all of them split again. They now stay together, unless a gang waits. With that alone, two seeds of the large shape took 306 and 336 s against 336 and 386.
Before it, and without stashes, one seed had not ended after 1,000 s. Seeds differ by about as much as that gain.

## In the storm

`no-room-10` and `no-room-5` forbid copies of every stage before the rows, however small. Each is one run with `--seconds 90`, where a clean one took 128 s at a load of 70. All ended with their build's clean bits.

| | Load | First step, s | All, s | Pace |
|---|---|---|---|---|
| Every 5 s, with notice and stashes | 78 | 290 | 419 | It ends |
| Every 10 s, with doubling too | 81 | 159 | 280 | 46% |
| That, with sums from the start, and no wait to list a lost node's outputs | 62 | 121 | 237 | 54% |

Our first two runs of these cases had copies after all: the setting was made in the script, and the stored call ran in another process.

## Reserves

**A machine takes its reducers' outputs and the maps that they need together.** So each loss of a segment cost a round of maps, 7 to 10 s, and the next loss came as that ended. The job plans six stages one after another, and each waited one or two such rounds.

Once a shuffle has twice lost only copies, another node stashes just the parcels that each finished reducer read from its own node. That is one part in as many as there are nodes. Lost maps are made again ahead of any demand, and the reserves follow them.
A single loss then needs no map before its reducers. Neither half helps alone: without the first the lost node's own maps are missing, and without the second those of earlier losses.

| Simulated seconds: the median and the worst of 11 seeds | A loss every 10 s | 5 s | 3 s |
|---|---|---|---|
| The storm's shape, without reserves | 39, 40 | 63, 74 | 105, 165 |
| With them | 32, 32 | 50, 60 | 81, 108 |
| With 128 maps of 9 s, without | 82, 110 | 91, 130 | 119, 222 |
| With them | 52, 71 | 73, 91 | 101, 143 |
| With them, and without doubling | 62, 72 | 92, 127 | 134, 212 |

The most that was stashed at once did not change. In `no-room-10` with `--seconds 90 --gb 0.5`, at a load of about 37, the first step came after 112 s without them and 55 s with them, and the job took 188 and 142 s.
Each is one run, and both had the same bits. The second had three restarts and the first one.

A later review would have deleted reserves and doubling. Each was then left out alone, on 30 new seeds of the storm's shape. Both gain, so both stay.

| Simulated seconds: the mean and its standard error | A loss every 10 s | 5 s |
|---|---|---|
| With both | 31.6 ± 0.3 | 47.0 ± 0.9 |
| Without reserves | 37.1 ± 0.7 | 61.6 ± 2.4 |
| Without doubling | 32.7 ± 0.6 | 52.1 ± 1.8 |

## What is in the way

Reserves are kept for each pair of a reducer and a map, so only up to 65,536 pairs, and not for a lazy second pass. At 40 TB a gang relies on [copies of its next rows](next-rows.md) instead.
With two passes and maps of 15 s, one loss in 5 s still outran most simulated runs.
