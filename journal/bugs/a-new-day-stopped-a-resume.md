# A new day stopped a resume

A run on a fixed window of days was refused once its table had got another day, and a damaged old day stopped every query.

A query pinned all files of its source, and only its tasks applied the filter on the keys. So the run's fingerprint named files that it never read.

The pin now has only the partitions that the filters keep, and the record keeps the types. See [A night costs its window](../pruning.md).
