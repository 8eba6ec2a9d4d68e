# Spare hubs go, and replicas stay

Neither had shortened `night`'s step. Each was to win by itself, under the faults that it is for, or be deleted.

## Spare hubs

They were [relays on idle machines](relays.md#hubs-on-spare-machines) that added vectors of 1 MiB or more. They guard against no fault, and each is one more machine whose silence stops the gang for seconds.

| A 4 MB gradient, mean step in ms | With them | Without |
|---|---|---|
| 24 workers, 8 machines, earlier | 34 to 36 | 39 |
| 32 workers, 8 machines, earlier | 53 to 70 | 51 to 57 |
| 32 workers, 11 machines: 0.5.0 against this code, once | 29.4 | 29.6 |

In the last row we did not check that 0.5.0 had started any. It shows only that a user of such a cluster loses nothing.
On links that cost their machines no CPU they might still gain, as the earlier entry works out, but we have no such machines.

**They are deleted. Their last commit is 9c00d993.** With them went relays without a team, a request to the controller, and their trial.

## Replicas

`python -m benchmarks.faults.twins --steps 700 --at-step 900`, with each `--fault` and `--replicas`: three ranks, 8 ms round trips, 2,100 steps. Each cell is one run, on a host with a load of 165 to 190.

| Fault | | Without | With replicas |
|---|---|---|---|
| A machine falls silent | The longest pause, s | 6.7 | **0.19** |
| | All training, s | 49.8 | 42.4 |
| A machine's work takes three times as long | All training, s | 35.1, with a replacement after 6.4 | 36.6 |
| None | All training, s | 35.3 | 39.5 |

They win where a machine is lost, as they [did on real machines](steps.md#faults): 1.1 s, against 9 to 25 s for a restart. Against a slow machine, replacement does as well.
With no fault they were a tenth slower here, where both copies share one busy host.

For a night with one loss, that is 25 s in 8 hours for twice the slots, so they stay off by default. They are kept for runs that lose machines often, or cannot pause. Deleting them would
break programs that pass `replicas=2`, and save little: replacement needs the same copies, comparison and file guard.
