# A gang on 300 machines lay on 109 and moved 96 times

**Found by** [the run of `fleet`](../forty-terabytes.md).

**The moves.** A team's cost was taken to be its mean turn less the median team's. But a step lasts as long as its slowest turn, and among 109 teams that is
another team each time. With steps of 60 ms and a median turn of 30, a team with turns of 47 counted as costing a quarter, though the gang seldom waited for it.
Its copy then won the race, and the step stayed as it was.

That difference now counts only if the team's turns fill 85% of the step. Otherwise its cost is the time for which the hub waited for it alone.
That time by itself would not do, since two slow teams hide each other. Of the 145 attempts in that run's log, 15 pass the new rule. We did not run it again.

**The 109 machines** were the first placement, and not the moves' doing. The model charged 30 µs for each partial sum. A 42 KB gradient has three hubs, whose links carry 270 MB/s,
so each partial sum takes 104 µs in and out. With 3 ms for the round trip and the arithmetic of 2.6 to 4.3 ms, that predicts 17 ms on 109 machines and 10.6 on 32. The medians were 18.5, and 11.3 on another cluster.
The model now charges 100 µs. On five drawn clusters of `fleet`'s shape, the gang takes 32 to 66 machines where it took 61 to 100.

**Also in that log,** copies were dropped because their code "would create" a spill file. That was the store's client, writing for a full store. The guard now allows that folder.

**Tests.** `tests/training/test_suspects.py`, `test_file_guard.py` and `tests/control/test_placement.py`.
