# The word "lost" was a key

`DRUMLINE_OLD_TOKEN=lost` gives a token up, but the variable's lines were also tried as tokens. So whoever could write to the backup could seal a job's log under a word from the manual, and the cluster would unpickle it. That word now opens nothing.

A log's parts were also not bound to their paths, so one night's part passed for another's. They are now sealed with their paths as labels.
