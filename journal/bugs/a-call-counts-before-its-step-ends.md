# A stored call counts before its step has ended (open)

**How it shows.** A step registers an exit handler and returns `dl.later`. Its machine is lost during the call. The job exits with 0, and the handler has never run.

**Cause.** To save a process, a step makes its own calls, and they count from their entry in the log. It waits for its clean end only if it has left threads, which is a guess about what a process still owes.

**The fix that was tried.** One rule for results and calls: neither counts until the step's process has ended cleanly, and the next process makes the calls. It deletes `left threads` and `later._in_hand`, about 15 lines.
It is not merged. Some 30 tests in `tests/steps` plant their faults from the step's function, so they no longer reached the process that makes the call. They must be ported, and a second reader must check that they are as strict.
