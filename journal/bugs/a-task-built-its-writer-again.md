# A lost task built its writer again

A task built an actor whose constructor appended to a table. The task was lost and retried, and the row was doubled with exit code 0.

A call that begins a write bars the retries of every call that made it, but a constructor had no link to its maker. Now it has one.
The maker's count of runs also rose only when it was sent again, so a call that it had made could still begin a write while it waited in the queue. The count now rises when it is lost.
