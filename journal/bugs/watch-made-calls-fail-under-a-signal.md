# The watch made `os.listdir` and `os.rename` raise `InterruptedError`

A call that waits for a seccomp supervisor can be interrupted, and Python installs handlers without `SA_RESTART`. With a handler of `SIGCHLD`, as PyTorch's
loader has, 87 of 300 children's ends failed a call in a loop of listings.

Under the filter, handlers of `SIGCHLD`, `SIGWINCH` and the profilers' signals now restart calls. Doing so for `SIGALRM` would break timeouts on reads and locks.
The kernel's `WAIT_KILLABLE_RECV` covers only the time after the supervisor has taken the question.

An independent check (a model) found that children have the filter too, but set their own handlers. In `sh` with background jobs, `d/*` silently matched nothing 155 times in 3,000,
against 0 without the watch. The watcher is now asked about `rt_sigaction` for those four signals, and adds `SA_RESTART`, which gave 0 in 3,000. It needs Linux 5.19, and access to the child's memory.
Not asking about a child's listings would need neither, but would hide them from retries. This is probably also why asking about `stat` failed `test -e`, so that is worth another try.

That patch (1790fe0a) is gone. The filter now passes an open with `O_DIRECTORY` unless it comes from the worker's own mapping of libc, which an `exec` leaves behind if addresses are random.
`d/*` failed 0 times in 3,000 in `sh` and `bash`, with background jobs and with a `trap`. What a child lists or tests is unknown, so a retry makes its work again, and bars the files that came after the run in its try.

| Other option | Why not |
|---|---|
| Never stop a child | Its writes and reads would be hidden, so a retry could start from the file that a child saved |
| Count a child's arguments and working folder | It misses every path inside a script |
| Count every child of a library | `platform.processor()` runs `uname`, so ordinary runs would be trained again |

A child's open of a file still waits. Under a `trap`, `read x <d/a` failed with a message 198 times in 3,000 in `sh`, and never in `bash` or with background jobs alone.

[A library before libc](../libc-shim.md) now repeats such calls.
