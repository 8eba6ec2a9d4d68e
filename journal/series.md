# Series: nights in order

## The problem

Each step of a pipeline can be right for its own job, and two jobs can still double rows. An independent check (a model) showed three ways, all with exit code 0: night 2 ran after night 1 had appended but not moved its watermark; night 1 was retried after night 2, and moved the watermark back; and night 1's stored run was finished after night 2's, so the name gave the older model. Cron makes a new key each day, so it cannot finish the old one first.

## The rule

A key joins its series when it is first submitted, even if it is turned away, and leaves when it finishes or is abandoned. Only the oldest key may run. The series is stated, and is part of what the key stands for, so a retry cannot leave it out.

| Option | Why not |
|---|---|
| Infer the series from the script's name | Two tables may share a script, and two scripts a table |
| Block only after a step has begun | A plain program has no steps, and may have done anything. And a night that failed before its first step could be retried after the next one, which is the second case above |
| Let `submit` wait and ask again | Two waiting nights would race, and the later could go first |
| Refuse a night while the one before runs | A night that is merely late would need an operator |
| Let a waiting night wait on when the one before fails | With no timeout it would hang in silence. It exits with 75 and keeps its place, so cron's next try takes it up |

## Across clusters

Under Slurm every night has a new cluster, so the order must be in the backup. Reading every unfinished job's log would find the series, but not under another token. So each key has a file under `series/`, written when the key is taken and before its job does anything. It is never the evidence that a night has ended: only `keys/` is. An abandoned key is written there before the new key joins, so no cluster can take it up after the later night has begun.

A cluster that has not listed its backup since another finished a key still refuses to pass that key. Submitting it again, as the message says, clears that.

## Drains

The controller does not read a job's notes. A note says beside its bytes whether the attempt is now doing what no later one could take over. That is stored with the note, so a move that was decided just before is fenced like any other.

A Slurm requeue without a backup and a key is always refused. The first design let `--redo program` through, but in an `sbatch` script that is a standing flag, and so replay with no guards.
