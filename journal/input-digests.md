# Knowing that every reader had the same input

## The problem

Release 0.5.0 judged local input by ctimes, clock offsets and eight samples of a file. It was wrong or slow in four ways:

- A host's copy that differed only between the samples passed.
- An overwrite that kept the size and time passed if the file also got a mode or a link.
- A `chmod` to the same mode ended the job.
- On 300 machines, a `chmod` a second before the listing made the program read every copy's bytes for each hard link, with no message. A scan fell from about 130 GB/s to 3.

## The rule

The input is the file on the host that listed it, and a job reads one version of each file.

Every reader digests the bytes that it reads, and reports their ranges, the digest and the inode that it found. The lister keeps these in a ledger (`data/io/ledger.py`).
If the reader had the lister's inode and ctime, the report is only noted. Otherwise the lister digests the same ranges of its own file, unless it knows them already. If its own ctime has moved,
it first checks all that the ledger has for that file. Hard links share one entry. Nothing depends on clocks, modes or sizes of inputs, and a C module for samples is gone.

## Options

| Option | Verdict |
|---|---|
| Digest all input at the listing | One process reads 40 TB before the first task, also on a shared disk |
| Refuse any new ctime | Simple, but a nightly `chown -R` or a backup by hard links would cost the night |
| Compare each copy with another worker's | It spreads over the cluster, and we wanted it. But a file that was corrected only on the program's host passes, since all workers agree on the stale one. That is the likeliest mistake, and 0.5.0 caught it |
| **Compare with the lister's file, once for each inode and range** | Exact. Nobody else can read that host's disk, so no exact design reads less there |
| Keep those digests on disk between jobs | Not built. It would help only where hosts keep terabytes of copies that seldom change |

So the program's host still reads a whole copied input once. Such an input fits on one host's disk, and larger ones are on S3 or a shared disk, where the lister reads nothing.
One thread digests 10 GB/s from the page cache, and different files go side by side.

After a `chmod` on a shared disk, the lister at first also digested each file's next range, which for small files is the whole input. A reader that had the lister's present inode and ctime needs no such check, so only what was read before is read again.

An overwrite in place that restores the size and time of a file of which the job has read nothing cannot be told from `chmod`. The job then reads only the new version, as if the overwrite had come
before the listing. Release 0.5.0 refused both.

## Queries that workers run

A task lists its own host's files, so its session is the lister, and a stale copy agreed with itself. That session now passes each reading on to the program,
and has the program repeat each listing, since the likeliest stale copy is a folder that lacks tonight's file (`data/io/program_files.py`).

| Option | Verdict |
|---|---|
| Let the program list for the task | Files that only the cluster's hosts have could not be read |
| Compare whenever the program's host has the path | Two tasks that each write `/tmp/rows.csv` on their own host would be refused |
| Note which files tasks open for writing | Native code and child processes would be missed |
| Compare unless the file's ctime, or for a name its folder's, is later than the program's start | Built first. A `chmod`, or a lock file in the folder, excused a stale copy |
| Go by the time of modification alone | A task that unpacks an archive would be refused |
| Compare unless the task made the reader, and the file was born or modified after the program's start | The program sends its age, so clocks need not agree. A missing name is excused only if all listed files are such. A `touch` or a new copy of stale bytes still looks like the task's write |
| **The same, if an audit hook also saw this process write or rename it** | A write that the hook misses costs a refusal, and only if the program's host has something else at that path |

The program does as much for such a query as for one of its own: one listing, and a `stat` for each file that is read.

## Cost

These are seconds of CPU to scan in one thread, as the best of five, in three alternate turns on a loaded host.

| | 0.5.0 | With digests |
|---|---|---|
| 256 MB of CSV | 0.80, 0.71, 0.75 | 0.72, 0.79, 0.70 |
| 99 MB of Parquet | 0.20, 0.15, 0.17 | 0.17, 0.20, 0.18 |
| 5,000 tiny CSV files | 0.44, 0.46, 0.32 | 0.41, 0.48, 0.43 |

The noise is larger than the cost, which the digest's speed puts at 3% for CSV and 6% for Parquet. Polars reads Parquet by its path, so its column chunks are read once more to digest them, apart from row groups that statistics rule out.
Each call to an executor that reads local files now makes one call back to the lister, also on a shared disk. The ledger takes a few hundred bytes for each file and split, until the program ends.

A first version also refused two digests for one unchanged inode. That would refuse a file that is rewritten between two queries within one tick of a coarse file system's clock, so the newer digest now replaces the older.
