# A new run started from the file of the failed run that it replaced

Only finished runs' files were put back, though the usual retry follows a failure. Every earlier run of the slot now counts, except under `resume=True`.
A run that was lost with its program has no digests, so its files go by their time of change. A cancelled one's cannot, since the user may have edited them since.
