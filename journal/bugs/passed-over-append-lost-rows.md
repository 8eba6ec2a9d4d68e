# An append that was passed over lost the rows that had come since

A restarted program's write stood for its first one if the paths and the number of rows were equal. A program that then deleted its input lost the new files.

| Option | Verdict |
|---|---|
| Undo the first write, and make the new one | Wrong if the first input has already been deleted |
| Refuse any difference | It refuses every table of metrics with a timing, and every input that is downloaded again |
| Compare files by path, size and small contents, and rows without floats and fresh values | Chosen. It also refuses an append from a folder that has grown and is never cleared, since nothing shows that at the write |
| Forbid deleting the files that were left out | Chosen above an unfinished run, which must keep its listing. It does not see marks in a database |

A new amount looks like a new timing, and a table from memory with new counts looks like one that was changed twice. Those are passed over with a line on standard error, and stay open. `tests/data/engine/test_backfills.py` has the tests.
