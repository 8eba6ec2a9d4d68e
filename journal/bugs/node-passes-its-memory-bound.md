# A node can pass its memory bound

**Found by** the project's benchmark of awkward inputs, and by the random fault runs' seeds 91000 and 91010. There are five causes, and two are mended. Figures are in MiB, from single runs that sampled each process.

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

## Ranks that share slots: open

Seed 91010 puts four ranks on a node of two slots. Those and the relay took 325 with no executor at all, and 377 with two. Having a waiting rank give back its freed memory gained nothing: the peak was 372 MB with and without. Eight ranks may share a slot, and eight interpreters do not fit in 150. Only giving up `min_workers`, or one process for several ranks, would keep the bound.

## A function's first frame: open

A node of one slot held 179 beside its store while a function made 1,000 rows of each. The function's first frame has 8 KiB, and it returned 54 MiB for that. Later frames are sized by that growth. With a first frame of 1 KiB the peak was 151.

That was not kept. It only moves the growth at which the bound is passed, it would cut small tables that functions get whole today, and it alters the blocks of runs that must resume.

## A whole block: open

A function that must get a block of 200 MB whole holds 500 MB, since merging its frames takes a copy. Even without the copy, the block is larger than the bound.

**Tests.** Expected failures: `tests/data/engine/test_node_memory.py`, and `test_a_function_that_gets_a_large_block_keeps_to_its_slots_memory` in `tests/data/test_one_value.py`. `tests/faults/test_seed_91010.py` checks that seed's other promises, and lets a node pass the bound only by 75 MB for each of its ranks without a slot.
