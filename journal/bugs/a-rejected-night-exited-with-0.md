# A rejected night exited with 0 on a rebuilt cluster

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** A night that had ended with `dl.stop(3)` exited with 0 when its key was submitted on a rebuilt cluster, or once its job was forgotten.

**Cause.** Only the job's record had the exit code. The key's record and its file in the backup had none.

**Fix.** Both have it, and the file is sealed. A cluster that still has the job adds the code to a file of 0.8.0. If that cluster is gone, nothing knows the code, and it stays 0.

**Test.** `test_a_finished_key_keeps_its_exit_code` in `tests/backup/test_rebuilt.py`.
