# A write says what it put in each folder

**The problem.** A reader had only names, numbers and times from which to tell a late copy on S3 from a restored file, and a lost file from a dropped partition. It settled each doubt in silence, and lost rows both ways.

| Option | Why not |
|---|---|
| Number receipts through all folders above | A writer may lack the right to list them, and a copied receipt brings its own number |
| Compare the receipts' times | They have whole seconds, and a copy of the table renews them |
| List the replaced writes beside the receipt | It does not say whether the new write had files in this folder, and a reader of one partition must look above |
| Delete empty folders, and take any other for damage | A failed write leaves one too, and deleting races with the next commit |

These were weighed, and not built.

**The choice.** An empty file in each partition gives the write and the number of its files there. On S3 it also names the write whose files it replaced. It enters and leaves through the commit's plan, whose format is unchanged. Whoever drops or restores a folder takes its slip along, so each folder is judged by itself.

**The cost** is one more empty file to write, move and list for each partition. It was not timed. A glob on S3 makes one more request for each partition.

**Where it lies.** At first it lay beside the rows, and DuckDB's `table/*/*` failed on it. On S3 it now lies one folder deeper. On a disk such a folder would fail programs that delete a partition's files one by one. But there a partition's own folder shows whether it was dropped, so the slip lies by the receipt, with a digest of the folder's path. A valid Parquet file of no rows was also weighed: after a partition is replaced by hand, its old columns would fail other libraries.

An independent check (a model) then dropped a partition and made its folder again, which passed for a loss. So the write marks each folder with an extended attribute, and a failed write removes the partition's folder that it made. Inodes would not do, since a new folder often gets the old number. The mark names its write, so it also [finds a renamed partition](bugs/renamed-partition-lost-its-files.md).
