# Nothing checked that a store honours If-None-Match

A store that ignores it lets two writers both win. Each write now first makes a conditional request that must fail. `tests/data/test_receipts.py` has the test.
