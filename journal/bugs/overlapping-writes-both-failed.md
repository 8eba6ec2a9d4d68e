# Two writes that overlapped both failed

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** A write without `overwrite` stopped a healthy commit of 730 partitions, and was then refused itself.

**Cause.** A writer gave its rival 5 s, though markers take longer with each partition, and it stopped the rival before its own call was checked. A stopped rival's last markers could also land afterwards, and pass for a change of the table.

**Fix.** A writer waits for as long as the rival's markers keep coming, with allowance for the time that a listing takes. A call that may be refused stops nobody until it commits. A stopped rival's markers are no change. A heartbeat was weighed, and not built: a writer that is cut off from the controller would keep it up for ever.

**Test.** The last three of `tests/data/test_overlapping_writes.py`.
