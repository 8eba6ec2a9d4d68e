# A power cut emptied a finished step's file

**Found by** an independent check (a model) of what the manual admits.

**How it showed.** The manual's `promote` step had finished and been announced. After a power cut its file was empty, and the key exited with 0.

**Cause.** Nothing was synced before a clean end counted.

**Fix.** The node calls `syncfs` on the working folder's disk before it reports exit code 0, and a step does so for each other disk that it has entered, or on which an audit hook has seen it write or rename a file. A failed sync counts as a lost machine. That hook misses what only native code or a child has written, but a `sync` of all disks would wait for any unrelated one that hangs.

**Test.** `tests/steps/test_folders.py`.
