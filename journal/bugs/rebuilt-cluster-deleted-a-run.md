# A rebuilt cluster deleted a named run's only copy

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A listed run was gone once newer runs of its name had been saved.

**Cause.** A superseded copy left the backup though no node had ever held it.

**Fix.** It is restored to the nodes first, which costs one fetch for each such run. Keeping every copy instead would have grown a Slurm
job's backup by a model each night. So on Slurm, whose nodes end with the job, a name still keeps only what the backup does.

**Test.** `tests/backup/test_readers.py`: `test_a_superseded_copy_goes_only_once_nodes_hold_its_run`.
