# A refused run never returned to its kind of processor

**Found by** an independent check (a model) of 39d72260, which caused it.

**How it showed.** The only node of a run's kind died, and the run was refused on another kind, as meant. The node came back, but each `resume=True` was placed on the other kind and refused again.

**Cause.** `RunRecord.processor` was set at each grant, also for a generation whose members then refused.

**Fix.** Once a run has a checkpoint, only a commit changes its kind. A drain looks at the nodes that the gang is on.

**Cost.** A run that may change its kind, and is lost again before it has saved on the new one, waits for the old one once more.

**Test.** `test_a_runs_kind_of_processor_is_that_of_its_checkpoint` in `tests/control/test_placement.py`.
