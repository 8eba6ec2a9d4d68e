# Reading only what a query uses, and reading it from S3

## Unused columns

**The problem.** An independent check (a model) found that a change to a column which the query never used stopped it: another type on one day, a further
struct field, a new JSON key. And with guessed types every JSON key was parsed, to prove that none was left out. A file of 0.6 MB with 2,000 keys
in one unused object took 2.1 GB and 6.9 s of CPU.

The checks exist so that a copy of a table cannot lose a new column in silence. So the question is not which columns a scan reads, but whether the query
would have used a further one.

| Rule | Outcome |
|---|---|
| The scan reads fewer columns than the schema has | Wrong both ways. `drop("name")` would lose a new column, and a sum of a log's only known key would still stop |
| The optimiser asked for a set of names | `drop` and `rename` are lowered to selections, and a diagonal `concat` makes one |
| **Every path from the scan passes a selection or an aggregation of the user's** | Chosen, and [later given up](bugs/a-sample-decided-results.md): a further column now stops any query. It went by the user's plan: in the optimised one, `pl.all() * 2` has been spelled out, and passed for a query that names its columns |

A column that some sampled files lack is now in the schema, and the error comes from the file that lacks it, if it is used. A column of two types gets the newest
file's. Giving it the type that is no text, and letting the other files fail, needed no list of conflicts, but Polars parses a JSON `true` as a number.
The price is that these errors come when the file is read, and not from `dl.read_*`.

A renamed JSON key would now read as nulls. Refusing any record that has a new key and lacks a used one would stop most logs, whose keys are sparse.
Looking at each chunk's first line missed small files, which are parsed together. So the rule is Parquet's: a file whose first lines have a new key *in place of* a used one is refused.
That was wrong, since it missed a rename later in the file. The rule now [goes by the record](bugs/a-key-renamed-late-in-a-file.md).

Runs of 0.7.0 parse every key as before, since their count of bad records is part of their record.

## S3

1.57 GB of the nightly logs as six objects on SeaweedFS, in splits of 48 MB, on four slots. The host's load was 55 to 75, so trust ratios only.
CPU is in seconds for a GB of plain text. "Far" adds 30 ms to a request, and caps a connection at 80 MB/s.

| | Polars | Before | After |
|---|---|---|---|
| Parquet: CPU; requests | 1.4; 184 | 3.8; 61 | 2.2; 62. From a local disk 1.5 |
| Parquet, far: seconds | | 7.9, 9.0 | 4.5, 3.1 |
| gzip: CPU | 7.5 | 7.4. Local 8.4 | 4.6. Local 4.2 |
| CSV: CPU; requests | 5.9; 55 | 4.2; 315 | 3.7; 135 |
| CSV, far: seconds | | 22.5, 15.1 | 19.3, 7.9 |

Each row's gain is of one change, but for "Parquet, far", which has both the decoder and the fetching ahead.

**Parquet.** Polars reads a file in memory that has only the footer and a few row groups, each in its place. The prototype kept one such file and punched holes in it,
but a frame of uncompressed texts might still point into those pages, so each run of groups gets a new file. That parses the footer again, so Arrow keeps files
whose footer is over 2 MB. Runs of 0.7.0 keep Arrow too, whose frames are cut elsewhere.

**CSV's requests: 2.5 times Polars', where the target was 1.5.** A portion took its header, a look at the next portion's first record, and six or seven blocks.
Now it takes its header and two halves, the second of which has that record, and the portions of one task share the header. About 27 of the 135 are the sample's, whatever the size.
Two halves of this portion and the next need 104 MB, which an executor has only if it can borrow from a store that is far from full. Otherwise blocks stay at 8 MB.

One request for each portion would meet the target. It was not built: a connection to Amazon gives about a quarter of what a core parses, and with bounded memory one
response cannot be read at two places. Splitting a response only when the parser waits would meet the target on a local store and nowhere else.
