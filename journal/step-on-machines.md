# Questions about the step that only real machines answer

Loopback has no round trip and wakes a process cheaply, so one host cannot say where a turn between machines loses its time.

## Where do a turn's wake-ups go, and do two levels of hubs beat one?

Twelve machines of 8 cores are the fewest that have hubs. The builds and a bare-socket step take turns on them.

## Which way of waking gains a tenth of a millisecond, and are four slots as quick as four workers?

Drift hid such small gains in the first run, so each step now draws its way at random. One host is too noisy to show a tenth in the second question.

No way of waking beat the noise. On 11 machines, 22 workers of four slots took 23.6 and 30.1 ms, where 88 workers took 12.7 and 18.7.
After helpers got a core each to wake on, four such workers on two machines took 9.3 and 6.1 ms, where 16 workers with `all_reduce` took 6.0 and 4.1.
