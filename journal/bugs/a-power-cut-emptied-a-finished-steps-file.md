# A power cut emptied a finished step's file

**Found by** an independent check (a model) of what the manual admits.

**How it showed.** The manual's `promote` step had finished and been announced. After a power cut its file was empty, and the key exited with 0.

**Cause.** Nothing was synced before a clean end counted.

**Fix.** The node calls `syncfs` on the working folder's disk before it reports exit code 0, and a step does so for a folder that it has entered on another disk. A failed sync counts as a lost machine. Other local disks are not synced: a `sync` of all would wait for any unrelated disk that hangs, and an audit hook misses what native code writes.

**Test.** `tests/steps/test_folders.py`.
