# A `limit` hid an overwrite of its input

**Found by** an independent check (a model), from an "Exception ignored in generator" line in a worker's output.

**Cause.** A local file is compared with its listing when it is closed. A query that stops early drops its reader, Python closes that in a finalizer, and the error was only printed. The rows counted, whichever versions they came from.

**Fix.** A task keeps the error and raises it at its end, with its other checks.

Tasks of a failed query could also report while the program was exiting, which printed tracebacks below the real error. Such a call is now refused quietly.

**Test.** `test_an_overwrite_is_noticed_by_a_query_that_stops_reading_early`.
