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

**The cost** is one more empty file to write, move and list for each partition. It was not timed. An independent check (a model) found that DuckDB's glob `table/*/*` now meets a slip and fails, as `table/*` always did on a receipt. It must end in `.parquet`.
