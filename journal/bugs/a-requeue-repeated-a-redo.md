# Slurm's requeue repeated a `--redo`

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** A batch script had `--redo bill`. After a requeue, that step ran once more, with exit code 0.

**Cause.** Each `submit` was a new try, and a `--redo` counts once in a try.

**Fix.** Under `drumline slurm` it counts once for the Slurm job. So a requeue before it took effect still carries it out.

**Test.** `test_a_requeue_does_not_carry_out_a_redo_again` in `tests/cli/test_slurm.py`.
