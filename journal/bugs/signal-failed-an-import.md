# A signal failed an import

**Found by** an independent check (a model).

**How it showed.** Under a timer, a submitted job's worker could not load a library: "Interrupted system call".

**Cause.** The loader opens files without libc's functions, so [nothing repeated](../libc-shim.md) an open that a signal cut short while it waited for the watcher.

**Fix.** Signals with Python handlers, but for SIGINT, wait while Python or `ctypes` loads a library. Wrapping `dlopen` itself would change the caller, whose `RUNPATH` it searches.

**Left.** Native code's own `dlopen`, and other calls inside libc. [A replica's `connect`](signal-left-a-socket-unconnected.md) is fixed.

Two wrappers of `dlopen` were built later, and tried on glibc 2.36 with an alarm every millisecond. Without one, 7 of 2,000 loads by path failed, and 14 by name.

| Wrapper | Result |
|---|---|
| Holds signals in every call | A library no longer found another beside it by its `$ORIGIN`, even without a signal |
| Holds them for a path, and passes a bare name on by a tail call | No load by path failed, but 13 by name did. It was not kept: a compiler that makes no tail call would turn it into the first, in every worker |

**Test.** `test_an_alarm_fails_no_open_inside_libc_or_its_loader`, whose native case is expected to fail.
