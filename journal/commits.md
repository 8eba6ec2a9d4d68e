# Committing a write

`write_parquet` must put many files in place as one, on a folder or in S3, while any writer may die, or pause at any step and wake much later. Other libraries
must go on reading the table, so there can be no log that says which files count.

## The protocol

Each write has a staging folder with a name that is never used again. Three files in it hold its state.

| File | Meaning |
|---|---|
| `open` | Written once, first, and deleted first. Without it the write can never commit |
| `closing` | The writer has staged everything, and is about to look for rivals |
| `verdict/plan.json` | Can be created only once: by the writer with its plan, or by a rival with a refusal. On a disk that lies ready in `refusal/`, so it needs no room |

A writer lists the table before its input. When its files are staged, it writes `closing`, lists the rivals that have done so, and asks the controller whether it is still
current. It settles each rival: it proposes a refusal, and carries out the rival's plan if that came first. It then checks that the table is unchanged, moves its markers in, and proposes its own plan. Whoever finds a refusal takes that write's markers out again.
Of two writers, at least one sees the other. If both do, the one with the higher name waits until the other has added no marker for 5 s, so that they do not stop each other. Only progress depends on that wait.

A plan is carried out by anyone, any number of times: new files in, old files out, receipt in, markers out. Markers and files come only by moves from the staging folder, so a
late step finds no source. Deletions name files that the plan lists, with their sizes and times or ETags. A plan that has lost a new file is given up, and its markers stay, unless [a whole partition was dropped](bugs/partition-dropped-in-a-commit.md).

## Options that lost

| Design | Why not |
|---|---|
| One lock file with a fixed name | A holder that wakes after its lock was broken deletes the next holder's. A disk has no conditional delete |
| Numbered commit files | The newest must stay in the table for ever, and could be deleted with it |
| A lock in the controller | It does not cover two clusters, and fences no request that is already past it |
| No conditional request at all | A rival cannot then stop a paused writer without waiting for it |
| Undoing a commit that was cut off | One process might undo while another finishes. Going only forward needs no second verdict |
| Readers only refuse | A table that was rewritten from itself would then be unreadable, with nothing to write it from |

## What it assumes

Amazon's guide to [conditional writes](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-writes.html) says that `If-None-Match` keeps a write from replacing an object. Its SDK's
reference gives 412 for that, and 409, which is to be repeated, for a concurrent request. `tests/data/test_s3.py` checks the 412 on SeaweedFS. Amazon's own service was not tried.
On a disk the verdict is a folder that is renamed into place, which fails if one with a file is there. That needs no hard links.

[Receipts](receipts.md) tell Drumline's readers of a request that the store applies much later. Not fenced is a name that another library uses again after a paused writer had listed it as old.

## Cost

A write lists its folder six times where it did so twice or three times, lists its staging folder about five times, and writes three more small files, and a marker for each partition.
A writer that dies between `closing` and its verdict holds the next one up for 5 s. The time that this adds was not measured.
