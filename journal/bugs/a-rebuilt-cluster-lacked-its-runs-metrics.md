# A rebuilt cluster picked the wrong run of a sweep

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** `dl.runs()` had null metrics for each run from the backup, so a retry picked the worst of three rates and exited with 0. An infinite param came back as null.

**Cause.** Metrics came only with a checkpoint's packs, which are read on first use. Descriptions are JSON, which has no infinity.

**Fix.** A description has the run's outcome as MessagePack: its params, last metrics, epoch, step and error. For a description of 0.8.0 the metrics are read from the first pack. Looking further, the unnamed runs of an unfinished job were missing from the table altogether, so the job's log now has their outcomes.

**Test.** `tests/backup/test_rebuilt.py`.
