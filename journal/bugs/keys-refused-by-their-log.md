# Sound keyed jobs are refused by their log in the backup (open)

**Found by** checks of the fix that keeps each keyed job's log in the backup (models). Both are its costs, and neither does harm.

| How it shows | Why it is open |
|---|---|
| A cluster that may only read its backup runs no job with a key | Without a claim in the backup, no other cluster can know that the work has begun. Running the job anyway would bring back the repeated appends |
| Without the old token, a failed job's key is refused even if the job did nothing | The whole log is sealed, so nothing shows that it has no calls. A count in its files' names could, and there was no time to try that |

**Test.** The expected failures in `tests/backup/test_open_key_bugs.py`.
