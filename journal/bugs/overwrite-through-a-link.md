# `overwrite=True` emptied another folder through a symbolic link

**Found by** an independent check of the file connectors (a model).

**How it showed.** With `out/_source -> ../archive`, the write deleted all 12 files of `archive`.

**Cause.** The listing of old files followed links.

**Fix.** It follows none. A link to a folder that readers would follow cannot stay beside the new rows, so that write is refused by name.

**Test.** `tests/data/test_commits.py`: `test_overwrite_follows_no_link`.
