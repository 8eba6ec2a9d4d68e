# A Slurm job stood still without its first machine

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** With `--no-kill`, the job stayed running after the machine with its script and controller was marked as down.

**Cause.** Slurm keeps such a job, and nothing on the other machines acted.

**Fix.** A node whose controller does not answer asks Slurm every 20 s, and requeues the job if that machine is down.

**Test.** `test_a_node_requeues_a_job_whose_first_machine_is_down` in `tests/cli/test_slurm.py`.
