# Later streams of bzip2 and xz files were dropped

**Found by** an independent check of the file connectors (a model).

**How it showed.** A file of three streams gave 1,000 rows of 3,000 if the second was damaged, or if xz's padding lay between
them. A zip gave only its first file if the other was in `_more/`.

**Cause.** Python's readers take an error at a later stream's start for trailing garbage. A zip's folders were judged by the rule
for markers.

**Fix.** `io/streams.py` drives the decompressors itself, and accepts only a whole stream or xz's padding after a stream. In a
zip, only dot names, `__MACOSX` and marker files are passed over. A bzip2 file that ends in NULs, which 0.4.0 read, is
now refused: a later stream that a crash left as zeros looks the same, and losing its rows in silence was worse.

**Test.** `tests/data/test_silent_changes.py`: its first three tests.
