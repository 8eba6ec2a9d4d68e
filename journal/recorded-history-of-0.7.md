# A recorded history of 0.7.0

An independent check (a model) recorded what jobs sent and got under faults, on ad81ac05, and judged the record with its own checker. That checker caught all 26 errors that were planted for it.

| Part | Jobs | Faults | Refused | Wrong |
|---|---|---|---|---|
| Growing input, edits, aimed kills and cancels | 71 | 206 | 26 | 1 |
| Resets | 45 | 87 | 0 | 0 |
| All kinds of fault | 29 | 67 | 0 | 0 |
| Hung and old disks | 40 | 40 | 0 | 0 |
| Short programs with keys, actors and `max_retries=0` | 304 | 211 | 0 | 0 |

In the wrong job, a rank of an edited run read [a partition that was written below it](bugs/read-saw-the-partition-written-below-it.md). That is open. Five of the refused jobs had no edit and no new input.

A first record, before the last fixes of restarts, had seven wrong jobs in 264. All seven read a table above a write of their own to it.

The record has no power cut, lost zone or rebuilt cluster, and no DDP, Lightning or LightGBM. The checks of restarts were narrowed after it, so it does not cover the last changes to those.
