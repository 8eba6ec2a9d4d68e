# Moving members off slow cores: built, measured and removed

## The problem

A third of a step is spent inside `all_reduce`, though the exchange itself takes a tenth. The rest is waiting for
the slowest rank. Timers showed that the same `backward` took 443 µs on one rank and 814 µs on another, for seconds
at a time. Pinning one loop to each virtual core gave pairs of cores with identical histories of speed: the host
puts two of our virtual cores, or one of ours and a stranger's, on the two threads of one physical core. The guest
is told that there is one thread a core, so its scheduler cannot avoid that.

## What was tried

Huge pages for the heap changed nothing (430 to 830 µs with and without), which ruled out cache colouring.

A member can see that it has become slow, and can move: another virtual core is placed afresh by the host.

| Design | Setting | Mean step without, ms | With, ms |
|---|---|---|---|
| A probe: compare with the other ranks every 64 steps | 8 ranks, host partly idle | 0.92, 0.78, 0.70, 0.96 | 0.83, 0.85, 0.72, 0.76 |
| `e984b6d`: move when 20% slower than one's own best, and let the kernel choose the core | `host`, busy host | 1.45, 1.47, 1.43, 1.40 | 1.66, 1.61, 1.61, 1.54 |
| `8f7e160`: only to an idle core, and only moves that helped are free | `host`, busy host | 1.77, 1.74, 1.61, 1.64 | 1.63, 1.58, 1.81, 1.62 |
| The same, after the native loop | `host`, busy host | 1.35, 1.39, 1.30, 1.24 | 1.40, 1.42, 1.33, 1.36 |
| The same | 8 ranks, busy host, 7 runs each | 1.07 to 1.15 | 1.05 to 1.17 |

## Why it went

In one early run the ranks' times went from 443–814 µs to 517–555 µs, and I believed that sample for too long. A
gain needs a host with idle physical cores *and* a bad placement. On a busy host there is nowhere better to go, and
each move of any rank costs the whole gang a cold cache: 12% for the first design, and 2 to 3% for the careful one.
No run of the whole job showed a gain beyond the noise. It was never measured at full size on an idle host.
Where cores are real, or their topology is exposed, the kernel does this already.

The MPI script waits for slow cores just as we do, so this is the largest cost that both have left. Leaving a slow *machine*
is another matter, and [was built later](moving.md).
