# Both twins sent a signal

**Found by** a review of the manual (a model), which admitted it.

**How it showed.** A replica's `kill` reached its target as its twin's did, and `io_uring` went past the guard.

**Cause.** The guard's filter did not ask about those calls.

**Fix.** A signal, whichever of the six calls sends it, is held like a connection, unless it is for the replica, its group or a process that it started. `io_uring_setup` fails as on a kernel without it, until the replica leads.

**Still open.** `sendmsg` on an unconnected socket. Its address lies in memory that a filter cannot read, so every `sendmsg` would have to wait for the guard, including the one that hands the guard its filter.

**Test.** `tests/training/test_file_guard.py`.
