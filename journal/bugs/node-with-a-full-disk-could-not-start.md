# A node with a full disk could not start

**Found by** an independent check of the controller, nodes and stores (a model).

**How it showed.** Its checkpoints could be neither loaded nor deleted.

**Cause.** `drumline node` rewrote two files at each start, and the store made a folder.

**Fix.** Unchanged files are not written, and the folder is made by the first spill that finds room. `drumline up` still needs
room for its own files.

**Test.** `tests/launch/test_odd_folders.py`: `test_a_node_that_starts_again_writes_no_file_first`.
