# A checker knew members by their pids alone

In one CI run, the scenario that kills everything at each point of a commit reported that one member of generation (3, 0) ran for 10 s without the rest.
That scenario kills all members at once, and the checker samples only the processes of the present nodes. But it took any later process with a member's pid for that member.
The log shows about 21,000 pids used in 35 s, of 32,768, so they came round in about 54 s, which is the time from that generation's nodes' start to the last nodes' start.

The run's record was not kept, so this cause is inferred. Samples now have each process's time of birth, and one that was born after a member began is not that member.
