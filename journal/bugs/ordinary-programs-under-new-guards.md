# Ordinary programs that worked in 0.5.0 and failed under the new guards

**Found by** an independent check (a model), with 22 uses of child processes and 27 lazy clients and caches.

- On several hosts a submitted program had the warden's filter but not the shim, so a signal failed its `setpgid`. It now has both. `tests/faults/hosts.py` does not show this, since its nodes count as one machine.
- A child built with AddressSanitizer refused to start behind the shim. Its check of the order is now off.
- A `cached_property` with a connection reached workers as a value that refuses. It now arrives unset.

**Left open.** A connection in a dict or list that began empty is still refused. If the worker kept its empty one, no rule could tell a dict by process id, which rightly lacks the program's key, from one whose entry a flag has skipped.

Tasks and members keep Polars' streaming engine, whose sums gave ten results in ten calls. The other engine would make their scans of large files run out of memory.
