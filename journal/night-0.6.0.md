# The step of 0.6.0 on 48 machines

## The question

The step was last measured beside bare sockets on 11 machines, with no rows. One host cannot hold 256 busy members,
and the wait for the slowest machine grows with their number. So three things need the size `night`:

1. With a fifth of the rows on the members' machines, how far are the plain and tuned steps from the same step over bare sockets, and from MPICH?
2. Do 64 workers of 4 slots keep up with 256? That decides the projection of the whole night.
3. What does a step of `examples/eta` take on real links, and one with a gradient of 4 MB?

One run also loses a machine, since checkpoints and restarts have changed since the run of 40 TB.
