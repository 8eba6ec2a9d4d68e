# A slow copy of a dataset's function spoilt its file

**Found by** writing a test for the known issue that such a copy can write late.

**How it showed.** It was worse than that. A `map_batches` function saved a file for each block. A slow call opened the file after its backup had written it, and was then killed as needless. The query returned with the file empty, and with that call still running. It took no fault.

**Cause.** The first attempt to finish won at once. The others, and those on a silent machine, were left to end later.

**Fix.** In a stage with a user's function, a winner that overlapped another attempt counts only once the others are known to have ended. If the stage's steps have written anything, by the kernel's count for the process, the winner then runs once more alone. Its own time sets when that run is late. A returning node's old output no longer cuts such an attempt short.

| Option | Verdict |
|---|---|
| No backups for functions | One stalled machine would stop the query |
| Stop the slow attempt, and then begin another | A stage of long tasks would be killed after 10 s, 20 s and so on |
| Always run again | It doubles the time of long functions that write nothing |
| Watch `open` from Python | It misses Polars' own writers, and children |

The first version let a backup that was already due race that last run. An independent check (a model) found that a block which is slow everywhere was then repeated for ever. No backup now begins while an attempt runs alone.
The same check found that a function inside an expression was missed, and that a query which lost a node waited for a leader. If nothing was written, that wait now ends after 6 s.

**Cost.** A raced task waits for its rivals' ends, which takes up to 5 s on a silent machine. One that writes or prints takes twice as long, and its side effects happen once more.

**Test.** `tests/faults/scenarios/test_slow_copies.py`.
