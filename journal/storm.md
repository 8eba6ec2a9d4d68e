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
