# The row service's benchmark hung

**Who found it.** We did, when we ran it again.

**How it showed.** `python -m benchmarks.scale.row_service` printed an error for each request, and never ended.

**Cause.** Its made-up parts lacked a field that real ones had gained. The process that asks for rows then ended, but the other still held both ends of their pipe.

**Fix.** It uses the real classes, and closes the other end.

**Test.** None but the benchmark itself.
