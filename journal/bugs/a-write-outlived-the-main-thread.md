# A write outlived the main thread

**Found by** CI under load. Two threads overwrote one table, and a hidden staging folder stayed in it, on which Polars failed.

**A wrong guess.** We suspected the protocol between rivals. But 267 such races left nothing behind, if the program waited for both threads.

**Cause.** The loser's error ended the main thread while the other write was under way. Python closes all thread pools at that moment, and only then joins the other threads. So that write got a `RuntimeError` at its next step, and at its cleanup too.
One write in a thread that nobody joins was enough.

**Fix.** A handler that runs before the pools close waits for the writes and drops that have begun. One that begins later is refused before it touches the table.
It uses `threading._register_atexit`, as the pools do, since `atexit` comes too late. Plain threads in place of pools would not do: a query, its reader and asyncio all use pools.

**Tests.** `test_a_threads_write_comes_to_its_end_though_the_main_thread_has` and the two after it, in `tests/steps/test_stored_writes.py`.
