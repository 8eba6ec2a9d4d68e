# Which files are data, and how to talk to S3

## The problem

Small programs against 0.2.0 showed three silent errors: a half-copied `day2.csv._COPYING_` was read as data, a Delta
table gave its replaced rows beside the live ones, and files swapped for others of the same size and time mixed two
versions in one epoch. Others showed loud ones: `_manifest.json` stopped a Parquet read, 7 s of throttling ended a job,
an expired session token was never replaced, and `write_parquet` failed under a policy that grants one prefix.
Commit `d852c28` changed all of these. None of the rejected options below was built.

## Leftovers

0.2.0 skipped a name with a leading `_` only if it had no dot, so `_manifest.json` was data. We now skip all of them
unless they have `=`, and the suffixes of unfinished copies. The cost is that a real `_2027.csv` in a folder is left
out, as it is by Arrow. Naming the file, or a glob such as `_*`, reads it.

Those suffixes also hid `state=upload.partial`, a partition that Polars had written. A `key=value` folder is now data. Reading all of
them would double the rows of a job that stages `day=2027-01-06.tmp`, so that folder is left out if the key's other folders are all
numbers or dates. Otherwise a suffix after a number or a date, or beside the folder without it, is refused. Refusing the first kind too
would stop every job that reads while the next day is staged.

## Partition keys

0.3.0 kept key columns in the files, as Polars does. PyArrow cannot merge such a column with the one that it takes from the
folder's name, so pandas could not read our output.

| Option | Verdict |
|---|---|
| Store the keys in the types that PyArrow guesses | It guesses a dictionary in `read_table` and a plain type in `dataset`, so one of them fails |
| Leave them out, as Spark does | `007` and `7`, an Enum or a time zone would not come back, nor the columns' order |
| Note their types, and take the values from the folders | Files of 0.3.0 and new ones could not be read together, and a single file would lack the column |
| **Note the keys' values in each footer** | Chosen. To our reader the file still has the columns, and a filter on them skips it |

The note is not in the Arrow schema's metadata, which PyArrow copies into whatever is written from the table. pandas fails on a null
key by default, as it does for its own output.

## Tables

We could read a table's live files through `deltalake` or `pyiceberg`, or refuse the folder. A list of live files is
not the whole table: deletion vectors, delete files and renamed columns change what those files mean, so reading
only the list would bring silent errors back. We refuse, and the message says how to export. The search also looks
above a partition or a `data` folder, because users point at those.

## Swapped files

| Option | Verdict |
|---|---|
| Size and time, as in 0.2.0 | `cp -p`, `rsync -a` and `tar` keep both |
| A digest of every file at listing | The driver would read all the input before the job starts |
| **Inode and ctime, or the ETag** | They come with the listing, and no copying tool can set a ctime |

An inode means nothing on a host with its own copy, and a ctime also moves for `chmod`. [Digests of what is read](input-digests.md) settle both.
These versions are not saved in checkpoints, since a run must resume from a restored copy. So a swap between two runs is caught only by the digests of blocks.

## The S3 client

0.2.0 used Arrow's client. Its listing has no ETag, and we told its errors apart by searching their text. With botocore
each reply carries its status and ETag, we choose every request that is sent, and profiles, `credential_process` and
roles come with the library. It costs one more dependency and a little private memory in each executor that uses S3.

| Importing and making one client, after Polars | CPU, s | Resident, MB | Of that, not shared, MB |
|---|---|---|---|
| Arrow | 3.16, 2.08, 1.89 | 57 | 17 |
| **botocore** | 0.11, 0.12, 0.12 | 24 | 23 |

These are three alternating runs on a busy machine, in a namespace with only loopback. We did not look into Arrow's
CPU time, and have not compared the two clients' throughput.

Retries are ours, since botocore limits attempts and we want to limit time: 15 minutes, with pauses drawn from the
whole of a doubling range so that executors do not return together. That patience would make a mistyped endpoint hang,
so one that has never answered gets 8 s.

Keys are renewed when the store refuses them, not by their expiry time, because a token in a variable or a file has no
known expiry. Only the driver resolves a profile or a role. Workers lack its files, and a thousand of them would each
call STS. The test of roles counts one call for the job and one more after an expiry.

Two short faults still ended jobs. Each call made a new client, for which the endpoint had never answered, so that is now remembered
for the process. And botocore reports a throttled look-up of an instance's role as having no keys, which we kept for good. Telling the two apart
would take its private classes. So a look-up that has once given keys is taken to be throttled when it gives none, and
a first one is repeated for 3.5 s if the store refuses unsigned requests. An outage before a program's first request still gets only 8 s.

## Checking it

In one run on two nodes, our own server answered `SlowDown` to every read of an object for 180 s, and to every write until
260 s. A job that copied eight files to Parquet finished after 267 s with the right rows, and was refused only 76 times.

Checking found two faults. A malformed `role_arn` came out as an `InputError` that advised checking the endpoint; it is
now a `PlanError`. The throttling warning quoted botocore's "reached max retries: 0" while we went on retrying.

S3 clients ask cloud metadata addresses by default, so the tests' `only_loopback` fixture moves the test's thread into
a new network namespace, which its clusters and servers inherit. Threads that already exist stay outside, so the tests'
own client is botocore too, and not Arrow with its pool of I/O threads. Nothing here has run against Amazon's own
service: signatures are checked by SeaweedFS, and policies, expiry and STS only by our server in memory.
