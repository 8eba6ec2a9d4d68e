# Open ends of restarts and retries

**Found by** independent checks (models). Each is in the README's known issues, with an expected failure. [Others](restart-bugs-with-two-readings.md) have files of their own.

| Silent bug | Why it is open |
|---|---|
| `dl.once` repeats an effect that was cut off | The effect and its record cannot be one write. A refusal would stop the manual's programs whenever they are lost inside a `once` |
| A trial's set-up deletes on a server | Only local deletions can be held back. Refusing trials that connect would refuse each tracker's label, and was not built |
| A skipped write keeps the first attempt's id | No call comes that could be refused. An error at the program's end would come after the harm, and was not built |
| A retry keeps work past a change in a tracker's files, or in what native code fetched | There was no time to watch native connections |
| A retry keeps an append or an unfinished run past a server's new data | Neither can be done again safely. Refusing each that had connected was not built |
| An id after today's date passes for the time | Its digits are those of the clock. Only giving up such labels would close it |
| A thread of set-up appends again | Its first append belongs to no lost step. There was no time to try a fix |
| A controller's clock is set during a job | Notes compare times. There was no time to replace them by counts |

## Sound work that is refused, repeated or slow

No fix was tried for these. They are the price of [comparing exactly](../exact-reruns.md), and none loses or doubles rows.

- Writes: new input above an unfinished run, other timings, an append through memory, deleted input, a partition deleted after a rewrite, and a lake table that has changed.
- Runs that are refused: a new token, an unseeded array, a later `once`, changed input with the run's own name as `init_from`, a run that a mark skips, and a run that had appended.
- A run that is trained again can fail on an open SQLite file. One that imports a module is trained again for any changed variable.
- Queries are repeated once any function has read from S3 or fed a write.
