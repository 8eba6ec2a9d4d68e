# Slurm killed a job before it had named its kept folders

**Found by** an independent check of the operator's tools (a model).

**How it showed.** The backup hung at a requeue. The nodes' folders stayed, with the only copies of the newest checkpoint, but the output did not say where.

**Cause.** They were named only after the last sync, which waits 60 s. Slurm kills after 30 s.

**Fix.** Each node's task names its folder as soon as it gets SIGTERM, which costs a line for each machine. A shorter wait was rejected: it would guess the site's `KillWait`, and cut slow copies short.

**Test.** `test_a_node_names_its_folder_at_slurms_signal_since_a_kill_may_follow`.
