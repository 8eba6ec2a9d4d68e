# Set-up emptied what saved steps wrote

**How it showed.** After a restart, a log that set-up opened with `"w"` began at the checkpoint's step. An untrained `best.pt` from set-up replaced the trained one. The exit code was 0.

**Cause.** The watch began with the loop, so nothing looked at code that runs again.

**Fix.** Until the checkpoint's step is restored, the supervisor copies a saved file before it is overwritten, and passes over its removal. The copy lies beside the file, so it outlasts a start that fails. A refusal would have stopped the commonest way to open a log.

**Tests.** `tests/training/test_files_written_again.py`.
