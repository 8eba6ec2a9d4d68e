# An append that was passed over lost the rows that had come since

A restarted program's write stood for its first one if the paths and the number of rows were equal. A program that then deleted its input lost the new files.

| Option | Verdict |
|---|---|
| Undo the first write, and make the new one | Wrong if the first input has already been deleted |
| Refuse any difference | It refuses every table of metrics with a timing, and every input that is downloaded again |
| Compare files by path, size and small contents, and rows without floats and fresh values | Chosen. It also refuses an append from a folder that has grown and is never cleared, since nothing shows that at the write |
| Forbid deleting the files that were left out | Chosen above an unfinished run, which must keep its listing. It does not see marks in a database |

A new amount looks like a new timing, and a table from memory with new counts looks like one that was changed twice. Those are passed over with a line on standard error, and stay open. `tests/data/engine/test_backfills.py` has the tests.

An independent check (a model) then turned the default round.

- Floats count outside a gang's steps, and so does the query, apart from times, fresh ids and references. The price is that a program which appends a timing is refused after a restart, unless it takes the timing in `dl.once`. A step's floats still do not count, since every lost member would refuse a table of losses and timings.
- A restart now has the retry's watch of its folders. A table that it has not opened gets the new rows. If it has opened the table, a doubling that is made twice looks like new amounts, and both are refused.
- Above an unfinished run, an append is refused if the program has listed a file that the append leaves out.
- A file that is not known by its bytes counts by its time too, unless it is newer than the attempt.
- A retry that put a refused append in `dl.once`, as the message advises, appended it twice, since a write is known by its keys. That is now refused.

An append from a folder that has merely grown stays refused if no unfinished run follows. Letting it stand would bring back the loss for marks that a child or a server makes. Appending only the new files would be right for both, but needs each file's name in the note, and a query that treats each row alone. It was not built.

It was built later, for an append that is its table's last write. The second write's note names the first, so a third attempt comes to both. The other guesses went at the same time.

- A table from memory no longer stands for having as many rows, or for lying above a run. The price is that a task which doubles a table through memory is refused when it runs again.
- Files that an attempt has fetched count by their bytes, up to 256 MiB, and by their times beyond that. S3's count by their ETags.
- An append with a time in a filter notes a digest of the rows that pass it, which costs one more scan of that input.

Above an unfinished run the new files are still left out. Adding them would replace the files that the run reads, and refusing would stop each nightly program that lists a growing folder.

Such a job now ends with an error that names them, if it had a means to mark them (`runtime/reruns/own_marks.py`). Committing their rows after the run was rejected, since that serves only appends that work row by row. The names are in the job's log, because an attempt can be lost between its mark and its end. The price is an error, after all the work is done, for a program whose child or connection marks nothing.

Times of access now count only on local disks. Under `relatime` a first read does move the time, and under `noatime` our own read shows that none does. But NFS does not hear of a read from another host's cache.
