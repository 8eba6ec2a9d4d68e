# A stored call counted before its step had ended

**How it showed.** A step registered an exit handler and returned `dl.later`. Its machine was lost during the call. The job exited with 0, and the handler had never run.

**Cause.** To save a process, a step made its own calls, and they counted from their entry in the log. It waited for its clean end only if it had left threads, which was a guess about what a process still owes.

**Fix.** One rule for results and calls: neither counts until the step's process has ended cleanly, and the next process makes the calls. So every night now takes the path that only a loss took before. A step that returns a call costs one more process.

**What the rule brought with it.**

- Rows that a step has materialized itself were held only by its calls, so they would have been deleted as the step returned, and made twice. The process now holds its calls until it ends.
- A step that is cut off leaves calls that never count. Their rows are no longer spared when a later process clears the stores.
- Tests planted faults from the step's function, and would have passed without meeting them. `with_its_calls` carries a fault in the stored call to the process that makes it.
