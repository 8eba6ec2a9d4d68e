# `dl.once` ran again on a rebuilt cluster

**Found by** a review (a model). A keyed job that had billed and then failed billed again.

**Cause.** The result was only in the job's log, and the backup had no part of an unfinished job.

**Fix.** Such results go to the backup under digests of the job's key and work, and `submit` reads them before it begins the job. They are deleted once the backup lists the key as finished.
`once` does not wait for the copy: an outage of the backup would then stop programs at their first line, to close a gap of a second.

A call that trained or wrote is not copied. Passing over one is only right beside the log's other notes: if an earlier write to its folder is made again, as it is on a rebuilt cluster, the skipped call's rows would be lost in silence.
Copying the whole log would need the links from calls to runs too, which a rebuilt cluster does not have.

**Test.** `test_once_is_not_repeated_by_an_unfinished_key_on_a_new_cluster`.
