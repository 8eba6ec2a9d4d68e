# One hour of the night on 48 machines

**Question.** Over a whole hour, with a fifth of the rows local and one machine destroyed, is the mean step below that of bare sockets on the machines that were best at the start?
Spells of stolen time last 10 to 60 s, so short turns cannot tell, and one host has no such spells.

**First,** on 16 machines: at which hops does our step lose its 5 to 7 ms to bare sockets? One host has no tunnels.
Then, again on 16: do the designs that its answer suggests gain there, switched on and off within one gang?
