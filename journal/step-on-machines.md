# Questions about the step that only real machines answer

Loopback has no round trip and wakes a process cheaply, so one host cannot say where a turn between machines loses its time.

## Where do a turn's wake-ups go, and do two levels of hubs beat one?

Twelve machines of 8 cores are the fewest that have hubs. The builds and a bare-socket step take turns on them.
