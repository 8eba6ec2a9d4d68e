# The cluster's disks are not encrypted (open)

**Found by** a check of the limits that the manual listed (a model).

**How it shows.** Tracked state lies plain in nodes' checkpoints, rows in their spill files, and the end of a job's output in the controller's records.

**Not fixed.** Nothing was tried, for lack of time. Where `drumline up` keeps the token in the same folder, a key made from it would hide nothing.
Where the token comes from the environment it would, but a model could then not be salvaged once the token is lost. An encrypted file system serves in both cases.

**Test.** The expected failures in `tests/cli/test_open_leaks.py`.
