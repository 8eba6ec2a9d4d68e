# A submitted program's own files were deleted with its job

**Found by** an independent check of the file connectors (a model), for `write_parquet`, and then by a reading of that fix.

**How it showed.** A program saved its model beside `__file__`, or at a relative path on a node that lacked the submitter's folder. The job ended with exit code 0, and the file was gone.

**Cause.** Both paths lead into the program's unpacked copy, in a scratch folder that is removed with the job.

**Fix.** When the program ends, the node moves new and changed files to `outputs/JOB.ATTEMPT` and names that folder in the output. If it cannot, the job fails. A cancelled job's scratch folder waits for that.
Failing every such job was rejected, since libraries write logs and caches at relative paths. The files take room until they are deleted, as they would on the user's own machine.

**Test.** `test_files_saved_in_the_programs_copy_outlive_the_job` in `tests/cli/test_jobs.py`.
