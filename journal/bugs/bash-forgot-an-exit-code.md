# Bash forgot an exit code

**Symptom.** `.ci/run` reported that `check-packaging` had failed with 127, though its log ended well. Bash had said that its pid "is not a child of this shell".

**Cause.** The script asked `wait` for the check's code half an hour after it had ended, and Bash no longer had it. The tests go through the host's 32,768 pids many times, so a later child probably took the same one. That was not reproduced.

**Mend.** Each check writes its result to a file, which says "failed" until then.
