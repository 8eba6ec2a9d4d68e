# The night at its real size

0.5.0 reached no step on 11.45 TB. This entry has the runs on borrowed machines, each with the question that it was to answer.
The logs are hard-linked copies of four files, so they come from the page cache.

## The floors of `share`'s machines

**Question.** What do a machine's link and disk carry, and what do they cost in cores? Which stage of today's job is furthest from those floors when most intermediates are on disk?
One host cannot say: its links are loopback, and its 125 GB of page cache hide the disk. Eight machines of four cores and a head are the smallest cluster with that load.
