# A node can pass its memory bound

**Found by** the project's benchmark of awkward inputs, and by the random fault runs' seeds 91000 and 91010. There are seven causes. Figures are in MiB, from single runs that sampled each process.

## A lent slot holds two workers: mended

A node of two slots and a store of 16 MB may hold 316. While rows were made again, it held two waiting ranks of 46, a relay of 28, two executors of up to 60, four watchers of 7, and 60 of its own. Each executor kept freed memory as if it had its slot alone.

Executors now count the node's workers, and keep 50 less between them for each that is beyond its slots. On that node they peak at 39 to 54. Where the store has no room to lend, they fault more pages in while a gang waits. Members with preloaded libraries have another parent, and are not counted.

**Test.** `tests/faults/test_seed_91000.py`. It failed only now and then before.

## Workers copied their parent's pages: mended

CI's sick seed 1 then reached 341 beside the store, when a move had put a second relay on a node with two executors. A trace of each worker's private pages showed three walks over every loaded module. Each touches reference counts, and so copies the page.

| Walk | Cost | Now |
|---|---|---|
| The search for the user's modules | 9 for each worker | It passes over those that the parent had loaded |
| The search for libraries' generators | 13 for each rank | It passes over Python's and Drumline's modules before it reads them |
| The words that a notice may show | About 10 for each rank, in a move | The program's own code is asked first |

A node with two ranks and a relay fell from 207 to 189. Nothing enforces the bound, so a gang with more to hold can still pass it while its slots are lent.

**Test.** `tests/node/test_shared_pages.py`, and the checker of every random fault run.

## Ranks that share slots: mended where the store is large enough

Seed 91010 puts four ranks on a node of two slots. Those and the relay took 325 with no executor at all, and 377 with two. Having a waiting rank give back its freed memory gained nothing: the peak was 372 MB with and without. Eight ranks may share a slot, and eight interpreters do not fit in 150.

Each rank without a slot now takes 75 out of the store before it starts: pinned extents whose pages go back to the kernel. The arena's file grows by that much, so executors see that they may not borrow it. A measured size was not used, since a rank is still small when it must take its room. The driver lets no more ranks share a slot than it and its part of the store can hold. That counts two for the slot itself, or no gang could share slots on small stores. So a store with under 100 for each extra rank gives less than they need, and executors on lent slots can then pass the bound. Seed 91010 has stores of 16 MB, so its ranks had to become smaller. Page faults were counted for each function of a rank:

| Change | Gain for each rank |
|---|---|
| The warm parent looks for libraries' generators, and a rank only in the modules whose dict has another version | 5.8 |
| A supervisor does not start the watch on imports | 2 |

Four ranks and a relay fell from 307 to 276, and the checker's peak in four runs of that seed was 286 to 298, of 316. It has no tolerance now.

## Executors beside ranks that share slots: mended where any node has room

CI then saw 348 in that seed. The ranks had filled the node's memory, and still lent both of its slots. Sampled every 80 ms, the node held 303 to 309 of 316 with no executor at all:

| Processes | Each one's share of the pages it uses |
|---|---|
| Four ranks | 46 each, and 7 for each one's supervisor |
| The node, its warm parent and its warden | 31, 24 and 9 |
| A relay, and the store | 24, and up to 8 |
| Two executors, while rows are made again | 30 to 45 each |

No idle executor or spare process was there. On a quiet host the rows were made before the ranks had grown. With two runs on two cores they overlapped, and one of those failed.

The count that admits ranks, two for each slot and one for each 100 of the store, now covers batch workers too. The controller grants no lease beyond it, and ends those beyond it when it places a gang.
So the node with four ranks runs no executor, and the one with three runs one. A store that can pay for its extra ranks lends as before.

| Change | Gain alone |
|---|---|
| That rule | No executor beside four ranks, and 25 to 30 less beside three |
| A crowded gang has the warm parent load the public modules. On a small store it loads nothing ahead, so each rank had imported them for `dl.Gang` | 4.4 for each rank, and 3 more once |
| `WholeState` no longer reads every module's name | 1.6 for each rank, by its page faults |
| Supervisors import `shutil` and `tempfile` on first use | 0.6 for each rank |
| Taken back: the node trims its heap while it is crowded, and a rank after set-up | None: 280 to 289, against 281 to 285 |
| Not built: filling the holes in the parent's pools before a fork | They hold only 0.3 |

| The fullest node, of 316 | Before | After |
|---|---|---|
| On a host with a load of up to 41 | 303, 304, 305, 305, 308, 309 | 281, 281, 282, 283, 285 |
| Two runs on two busy cores, or three on four | 308, and 330 by the checker | 265, 266, 267, 268, 269 |

**Open.** A pool with no lease may take one on a full node if no other has room, or the gang would never get its rows. Two ranks and an executor on a lone slot with a store of 16 took 215 of 166. Only refusing such gangs would close that, and 0.7.0 runs them.
Measured again, those two ranks took 170 with no dataset and no executor, so no turn-taking with the executor would fit. Keeping one place free would make a gang that has lost machines wait where it now trains.

**Tests.** `tests/control/test_fitting.py`, and an expected failure in `test_taken_room.py`.

## A function's first frame: open for one call

A node of one slot held 179 beside its store while a function made 1,000 rows of each. The function's first frame has 8 KiB, and it returned 54 MiB for that. Later frames are sized by that growth. With a first frame of 1 KiB the peak was 151.

Any size in bytes only moves the growth at which the bound is passed. A first frame of one row (6e3550fe) peaked at 147 to 159 on a busy host, and [gave wrong answers](first-frame-of-one-row.md), so it was taken back. The manual promises a function 8 KiB, and nothing can know what it will make of those.

Of 189 for a thousand rows of each, the function's own call reached about 160, and the shuffle of its result the rest. A result that is over 32 larger than its input now takes room out of the store, and the executor's later tasks of that stage take it before they call. Only the first call is left. Room for a guessed size before every first call would spill the stores of jobs that need none, and only moves the growth again.

Two rules were weighed later, and not built. The node could pause an executor that passes its limit until the store has spilled, or end it and retry with room taken. But until the call returns, a result looks like a model that the function loads,
so either would empty the store for every such function. Nor would either help where the result is larger than the store's room: 4,000 rows of each are over 150 by themselves.

## A whole block: mended

A function that must get a block of 200 MB whole holds 500 MB, since merging its frames takes a copy. Even without the copy, the block is larger than the bound.

A block now takes twice what it has over 32 out of the store, before it grows, and is refused if the store cannot give that. It asks for its planned size at once and holds nothing while it waits, so no two blocks wait for each other. One that expressions widen past that size goes to a spill file, and asks once more when its size is known.

## Narrow rows on a lone slot: mended

A node of one slot held 176 for scattered rows of 4 bytes and 184 for 8, while its rank had lent the slot. 83 of that are the node, the warm parent's pages, the warden and the watcher. The rank made three copies of each buffer's order, at 8 bytes a row, and kept four orders. It now makes one, and keeps 4 MiB of them. With the two changes above, that gave 163 and 166. An executor on a lone slot that is lent takes the rest out of the store, at most a third of it. With a full store of 64, the node then peaked at 198, 210 and 194 of 214, for rows of 1, 4 and 8 bytes.

**Tests.** `tests/data/engine/test_node_memory.py`, `test_taken_room.py` beside it, and `tests/faults/test_seed_91010.py`, which no longer has a tolerance.
