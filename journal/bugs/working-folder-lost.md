# A restart lost the working folder

**Found by** an independent check of the gang (a model).

**How it showed.** An `os.chdir` in the loop was undone, and so were the `decimal` context's traps.

**Cause.** Neither was among the saved settings.

**Fix.** Both are saved. A folder inside the one that the loop began in is saved by its relative path, since that one differs by
node.

**Test.** `tests/training/test_unusual_state.py`.
