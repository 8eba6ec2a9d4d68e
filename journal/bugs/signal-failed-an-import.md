# A signal failed an import

**Found by** an independent check (a model).

**How it showed.** Under a timer, a submitted job's worker could not load a library: "Interrupted system call".

**Cause.** The loader opens files without libc's functions, so [nothing repeated](../libc-shim.md) an open that a signal cut short while it waited for the watcher.

**Fix.** Signals with Python handlers, but for SIGINT, wait while Python or `ctypes` loads a library. Wrapping `dlopen` itself would change the caller, whose `RUNPATH` it searches.

**Left.** Native code's own `dlopen`, other opens inside libc, and a replica's `connect`.

**Test.** `test_an_alarm_fails_no_open_inside_libc_or_its_loader`, whose native case is expected to fail.
