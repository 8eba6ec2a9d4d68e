# A job's saved files went with its node's scratch folder

**Found by** independent checks of the launchers and of power cuts (models).

**How it showed.** Files saved beside `__file__` were deleted by `down`, by a killed node's next start, and by a power cut just after the
job had finished.

**Cause.** Only the task that ran the program knew which files were new, and its moves were not synced.

**Fix.** The unpacked files' times lie beside the copy. A job's end, a node's stop and start, and `drumline slurm` all use `remove_scratch`,
which first moves and syncs what was saved, and leaves the folder if it cannot. A copy with no such list, as 0.6.0 left, is kept whole. Each
start and each saved file costs a sync.

**Test.** `tests/cli/test_jobs.py`: `test_files_saved_in_the_programs_copy_outlive_its_node` and
`test_saved_files_are_durable_where_they_are_kept`. Before the fix, the first failed for a kill. Its form with `down` is a race, which it
won.
