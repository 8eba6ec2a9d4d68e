# Work was kept although something that made it had changed

**Found by** an independent check (a model). Each case gave the earlier answer, with exit code 0.

**A library.** A retry with another `--requirements` kept the writes and runs of the old version, and went on with a half-trained run. Only the user's modules counted as used.
The libraries that workers imported now count too, once the lock differs. They count by their files' hashes, since a wheel is often built again under one version.
Comparing whole locks would have trained everything again for a library that was only missing from the program's last step.

**A link.** `os.readlink` was not watched, and a tested link to a folder showed only that it was there. So a function that took a version from `latest` kept its answer. A link now shows its target too.

**A function's attributes,** as in `score.threshold = 0.5`, go to workers but were in no digest. They count in jobs that 0.6.0 began.

**Tests.** `tests/cli/test_libraries.py` and `tests/data/engine/test_kept_work.py`.
