# A signal left a replica's socket unconnected

**Found by** a review of the journal (a model), which admitted it.

**How it showed.** Under a timer, `connect` in a guarded process returned without an error, and the socket's next use raised "Transport endpoint is not connected". Native code got `EINTR`.

**Cause.** A signal ended the call while it waited for the guard, before the kernel had begun it. Python takes `EINTR` to mean that the connection is under way.

**Fix.** [The library before libc](../libc-shim.md) repeats the call, unless it has to wait for its peer. A TCP socket's state shows that, and any other is tried once without waiting. So a signal still ends a real wait. The guard no longer forgets one of Drumline's own sockets at its first question. It costs nothing without `EINTR`.

**Test.** `test_an_alarm_fails_no_connect_but_ends_a_real_wait`.
