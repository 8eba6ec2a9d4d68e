# Copies that lag

[On 48 machines](steps.md#what-went-wrong), second copies cost more than they gave. A new copy has no rows on its node, so its turns took 10 to 33 ms against 4 to 7.
A replacement lost its race and was thrown away with the rows that it had fetched. For a replica, the gang waited a quarter of most seconds: a twin was waited for if its work
took at most 1.15 steps, and the waits made the steps longer.

## Fetching a new copy's rows

| Design | Why not |
|---|---|
| Fetch an epoch's rows first, and then start the copy | It needs a second reader and its own pacing, and takes the same epoch. A slow machine could not be left meanwhile |
| Judge the race by work, without the wait for rows | The winner would then hold up the whole gang for an epoch |
| Try rarely, with a backoff for the whole gang | Built earlier, and now deleted. Each attempt still ended in nothing |
| **Let it follow until it has them** | Chosen. A node keeps what its copy reads, so following is the fetch. It is never faster than the gang, apart from catching up |

A copy is short of rows if its members' wait for them is a fifth more of its time than its twin's. It then neither loses a race nor is waited for. It wins only by its real turns.
It may be 2 minutes behind if a later epoch will read those rows, and else 10 s, since the slowest reader decides which rows are made. One that is over 10 s behind does not take a lost twin's
place, since a restart took 14 s. A mild case, under a quarter of the step, is tried only with two more epochs to come, and gives way to a grave one.

Two wrong guesses:

- We first still waited for a short copy if the old node was far too slow. The waits filled its read-ahead, it won with turns of 4.9 ms, and the gang then stood for 0.8 to 1.1 s at a time. The old code did the same, for up to 3.7 s.
- In the simulator's model, a copy lost its race in the second after its rows had come, with a lag that still showed in its turns. It is now not judged for 2 s.

There were two bounds of 1.8 for "clearly slow". The quick suspicion now needs it everywhere, of the work or the turn. With the turn alone, a machine that worked twice as long behind a
30 ms round trip was noticed after 6 s and not 2.

## Waiting

The gang never waits for a replica that has been level. A copy that lags has its sums already, so wherever the network takes part of the step, it gains by itself. On one host it may not, so a new copy whose
work takes 0.8 to 1.15 steps is still waited for, once. Those steps are now measured without the waits.

## The long step after a loss

With replicas, one step took 1.1 s when a machine was destroyed. Pausing a node here, and dumping each member's stack after 0.4 s in one step, showed members waiting for rows in three runs of six, until they were dropped as laggards.
Their ranges had been located before the second copies existed. So they named only the lost machine, and waited out its 3 s. With rows of one byte, as in that run, a reader knows the whole run's ranges from its start.
We infer that this was the 1.1 s. The driver now notes how far each reader was given such ranges, and at a loss hangs up on those alone, so that they ask again. In 11 runs since, no copy was dropped for it.
Asking again drops the read-ahead, and made one step of about 0.1 s in three runs, and of 0.37 and 0.49 s in two others on a busier host. The real job's readers are only a second or two ahead, so few will need it.

## Figures

[`twins.py`](../benchmarks/faults/twins.py): three members that sleep for 4 ms, with round trips of 8 ms, on a host with a load of 30 to 80. Old and new ran side by side, three times. The new code also had later changes to sums and reads,
except in the first three rows.

| | Old | New |
|---|---|---|
| Replicas whose nodes fetch 2 MB/s of the 3.5 that they need: waits of 250 ms | At least 16, 8 and 5 | None |
| Mean ms (longest step) | 11.5 (259), 9.8 (262), 10.2 (262) | 10.5 (55), 9.6 (43), 10.0 (52) |
| Twins dropped; twins of three at the end | 5, 7 and 6; 2, 0 and 1 | 0, 1 and 0; all |
| A node works three times as long: left after, s (longest step, ms) | 3.8 (101), 4.0 (67), 3.9 (53) | 4.1 (67), 3.8 (59), 3.8 (56) |
| The same, and spares fetch only 1.5 MB/s, less than even the slowed gang reads | 17 (1,880), 26 (3,693), 13 (134) | 14 (272), 17 (261), 14 (136) |

The p99 was 1.8 to 2 medians with either code, so the target of 1.5 is not shown here. In the last row the 10 s are missed: a node that cannot get its rows is no better than the slow one.

The nightly job with replicas on such links had steps of 0.4 to 1.6 s in some runs under load, all in waits for rows or the driver. `ss` showed round trips of 120 to 440 ms in a later one, so we blame the queues of the Python switch.
The end of such a run waits for a replica that is short of rows, for up to 10 s.
