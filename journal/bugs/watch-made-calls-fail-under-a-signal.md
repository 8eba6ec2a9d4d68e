# The watch made `os.listdir` and `os.rename` raise `InterruptedError`

A call that waits for a seccomp supervisor can be interrupted, and Python installs handlers without `SA_RESTART`. With a handler of `SIGCHLD`, as PyTorch's
loader has, 87 of 300 children's ends failed a call in a loop of listings.

Under the filter, handlers of `SIGCHLD`, `SIGWINCH` and the profilers' signals now restart calls. Doing so for `SIGALRM` would break timeouts on reads and locks.
The kernel's `WAIT_KILLABLE_RECV` covers only the time after the supervisor has taken the question.
