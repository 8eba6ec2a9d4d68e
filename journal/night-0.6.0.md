# The step of 0.6.0 on 48 machines

## The question

The step was last measured beside bare sockets on 11 machines, with no rows. One host cannot hold 256 busy members,
and the wait for the slowest machine grows with their number. So three things need the size `night`:

1. With a fifth of the rows on the members' machines, how far are the plain and tuned steps from the same step over bare sockets, and from MPICH?
2. Do 64 workers of 4 slots keep up with 256? That decides the projection of the whole night.
3. What does a step of `examples/eta` take on real links, and one with a gradient of 4 MB?

One run also loses a machine, since checkpoints and restarts have changed since the run of 40 TB.

## The method

Commit b1cb70e5 ran on 47 machines of 8 cores and a head of 4, for 32 minutes, or 203 core-hours. Each of three rounds had the
short turns, the plain job and the tuned job, with the bare sockets before and after each job. The jobs had two epochs, where `night` has three, so that all fitted.

The bare sockets are the nightly model with no runtime, rows or encryption: 32 machines and 3 hubs, plain or with each machine's rows in 32 pieces.
Their layouts with twins were not run. They and MPICH got the 32 machines that a test of round trips and arithmetic ranked best at the start of the round.
Drumline chose its own. MPICH's ranks were started one by one, with its defaults and libfabric's TCP provider.
`eta` is `eta_numpy.take_step` on 40 copies of 2 million rows, 2,048 for each of 256 workers, over steps 30 to 150.

## The answers

| Mean step, ms | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Plain job | 14.5 | 15.8 | 16.0 |
| Tuned job | 15.4 | 15.1 | 16.0 |
| The first epoch over the second, plain and tuned | 1.06, 1.11 | 0.93, 0.95 | 1.13, 0.91 |
| No rows, plain | 13.2 | 20.4 | 15.3 |
| No rows, `map_reduce` | 18.9 | 19.2 | 14.2 |
| No rows, 64 workers of 4 slots | 14.8 | 22.5 | 19.2 |
| No rows, 4 MB | 53.0 | 59.5 | 64.7 |
| `eta` | 72.2 | 53.2 | 63.3 |

| After each ranking | Bare sockets, plain | Bare sockets, pieces | MPICH |
|---|---|---|---|
| The first | 11.6, 13.1, 14.7 | 8.5, 13.0, 18.5 | 60.3 |
| A later one | 16.0, 12.1, 11.5, 17.2 | 16.0, 12.0, 17.3, 17.3 | 51.3 |
| The other | 10.5, 10.8, 20.4, 14.3 | 9.3, 9.4, 21.3, 18.0 | 45.0 |

The floor moved by a factor of two within minutes, so no ratio here is good to a tenth. The later turns of a row also used a ranking that was minutes old,
which favours Drumline. So the table gives the ratio of medians both to all turns, and to the three that came straight after a ranking.

| Target | Measured | |
|---|---|---|
| Plain, within 1.15 times the plain sockets | 1.20, or 1.36 | Missed |
| Tuned, within 1.1 times the better layout | 1.18, or 1.65 | Missed |
| Tuned, a p99 under twice the median | 3.0 | Missed |
| The first epoch within 1.15 times the later | 0.91 to 1.13 | Met |
| 64 workers of 4 slots within 1.1 times 256 | 1.03 with rows (one run), 1.01 without | Met |
| 2.5 times as fast as MPICH | 3.3, and 2.2 for our worst turn against its best | Met |
| 4 MB within 1.2 times the links' estimated 35 ms | 1.7 | Missed |
| `eta` within 1.25 times an estimated 13 to 20 ms | 3.2 to 4.9 | Missed |
| The night in 8 hours | 13.5 | Missed |

The run that lost a machine ended with its clean run's bits. It read 35 GB again, where the machine's share was 21. Each of the six jobs of the rounds
read 2 to 8 GB twice with no fault, probably in second tries of slow tasks. That was not traced.

## What it taught

- **Choosing the machines matters more than anything in the step.** On the first 32 machines, unranked, the plain sockets took 31.7, 15.9 and 17.2 ms, and MPICH 89. The same arithmetic took from 2.5 to 20 ms on different machines, with stolen time counted in.
- MPICH took 23 ms beside 0.4.0, and twice that here, while our step went from 11 to 15. So the better ratio owes much to noisier machines.
- Rows now cost nothing that this noise lets one see: the jobs were no slower than the turns without rows.
- `map_reduce` again gained nothing on 256 workers of one slot. It earns its place by making 64 workers as fast as 256, where they took twice as long.
- `eta` and the 4 MB gradient take about equally long. Neither was profiled here. Our guess is the tunnels' cost for each byte, which the members' own cores pay.

## The figures

The size `night` has 1 TB of logs on 47 machines with 8 cores and 6 GB stores, and one more for the controller and the program.
Each step takes 524,288 rows and sums a gradient of 42 KB. A step's time is the training time over the steps, pauses included.
Only a fifth of the rows stayed on the members' machines, as at 40 TB. The commit is b1cb70e5.

```sh
python -m benchmarks.machines.fifth DATA --copies 951 --epochs 2 --workers 256 --batch 2048 [--pieces]
```

| Form | Runs | First step, s | Step, ms | Median, ms | p99, ms |
|---|---|---|---|---|---|
| 256 workers, `all_reduce` | 3 | 33 to 36 | 14.5 to 16.0 | 12.8 to 14.1 | 38 to 42 |
| 256 workers, `map_reduce` | 3 | 35 to 37 | 15.1 to 16.0 | 13.3 to 14.2 | 41 to 42 |
| 64 workers of 4 slots, `map_reduce` | 1 | 32 | 15.8 | 14.2 | 39 |
| The same, with a machine destroyed halfway | 1 | 32 | 18.9 | 14.7 | 55 |

Every run had each row once in each epoch, and all runs of one form ended with the same bits. The loss stopped training for 7 s, and about 140 steps were repeated.

These shorter runs took turns with those of the table, each on 256 cores:

| Step | Command | Mean, ms |
|---|---|---|
| With no rows to load | `benchmarks.training.turns workers=256` | 13.2, 20.4, 15.3 |
| The same on MPICH 5.0, over TCP | `benchmarks/peers/mpi_step.py` | 45 to 60 in three turns |
| The same over bare sockets, with no runtime or encryption | | 10.5 to 20.4 in eleven turns, with a median of 13.1 |
| With no rows, and a gradient of 4 MB | `benchmarks.training.turns workers=256,floats=1000000` | 53, 59, 65 |
| [`examples/eta`](../examples/eta) in NumPy, with 128 million embedding parameters | | 72, 53, 63 |
