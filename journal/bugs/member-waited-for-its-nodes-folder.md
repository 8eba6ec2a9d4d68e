# A member never started on a node whose folder hung

**Found by** running an older check's script again, which covers one node's folder with a file system that never answers.

**How it showed.** A gang that was placed there before the node had reported its disk stayed at step 0 for good. On 0.7.0 the same run finishes.

**Cause.** The watch of the loop's files leaves out the node's folder, and resolved its links to do so. That was the only use of the folder in a plain run.

**Fix.** The node resolves its folder when it starts, so the member takes the path as it is.

**Test.** `test_a_member_leaves_its_nodes_folder_unwatched_without_touching_it` in `tests/node/test_hung_folders.py`.
