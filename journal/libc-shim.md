# A library before libc, under the watch of files

## The problem

Two tests were expected to fail. A call that waits for a seccomp supervisor returns `EINTR` if a handler without `SA_RESTART` runs, so `sh` under a `trap` skipped files.
For the same reason the filter did not ask about `stat`, so a retry kept a run whose native code had tested for a file that has since come.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| `ptrace`, whose stops no signal ends | It alone covers static programs. But no debugger could attach, a stopped worker would look held by one to its node, and ignored signals would end `epoll_wait` |
| Give every handler `SA_RESTART`, and undo the restart of other calls in a trampoline | A context cannot tell a restarted call from one that was about to begin, so reads of plain files could fail |
| A preloaded library and no filter | The reads and writes of static and Go programs would be hidden, so a retry could start from a file that such a child saved |
| Have the filter ask about `stat` | Imports took 0.58 to 0.77 s against 0.42 s in [an earlier try](what-a-retry-looks-at.md), and the watcher cannot tell a tracker's tests from the user's |
| **Keep the filter, and preload a library** | Chosen |

The library repeats an open, rename or removal that got `EINTR`, unless it opens a FIFO, whose wait a signal is meant to end. Signals are blocked in functions that cannot be repeated, such as `mkstemp`.
It tells of a test by an `openat` with flags that the kernel refuses, so it needs no descriptor that a child could close. It leaves out calls from the interpreter's own code in the worker, which Python reports with their callers.
It puts itself back into the environment at each `exec` under the filter. A child that opens a file from outside libc counts as having tested anything.

A static program loads no library, and the kernel leaves no trace of a question that is withdrawn before it is read. So the filter asks about a child's `sigaction`, and the supervisor adds `SA_RESTART` to a static one's handlers. A program begins with none, so that call cannot fail. The price is that a handler which returns no longer ends its `read` or `wait4`. Refusing such programs would have hit those that never get the signal.

The nightly example and two writes with functions made 367 questions, none of them about a test.

## What failed, and what is left

The first version read `/proc/self/maps` between installing the filter and handing its listener over, so every watched worker waited for ever.

A signal can still fail `dlopen`, the opens inside other functions of libc that are not wrapped, and those of a static program where Yama keeps the watcher out of its memory. A guarded copy's `connect` [is now repeated](bugs/signal-left-a-socket-unconnected.md).

## Tests that go past the library

The filter now asks about a test unless it comes from the worker's libc or loader, is an `fstat`, or has a mark in its unused sixth argument, which the library sets on those that it has told of. So a child's tests cost no second question.
The library also wraps `syscall`, and a process that sets up an `io_uring` counts as having tested anything, in every later run too. So does one that has a ring open as the watch begins. A small run of the nightly example made 87 questions, all about opens.
Every event loop of libuv sets up a ring, so a member that called a task lost its finished run. The library refuses libuv its ring.
A bare test can now get `EINTR`, as a bare open could.

With seven named parameters, the wrapper of `syscall` wrote to a part of the stack that its caller had not given.
