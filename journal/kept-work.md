# A lost program keeps its queries' work

## The problem

A program that called `materialize()` after `map_batches`, or collected one aggregate of it, read all of its input again when its machine was lost. That was on purpose: such blocks had once been
[adopted wrongly](bugs/blocks-of-another-query.md), since a function may read what its plan does not show. An aggregate's blocks are gone anyway once it is collected.

## The rule

Each query with functions gets a random prefix for its blocks, and a note in the job's log. The note has a digest of the query and its input, what its functions have used so far, and at its end a small answer.
An executor offers an output only after the note has what it used. A later attempt takes the prefix or the answer only if the digest is equal and nothing in the note has changed.

| Option | Result |
|---|---|
| Adopt by the query's number and plan | This was the wrong answer |
| Make one block again, and adopt the rest if it is equal | Not built. It is a guess, and says nothing of a function that fills a database which the program first empties |
| Compare the files that functions read | Not enough, for the same reason, and for a model on a server |
| **Also keep nothing once a function has had an effect, or a source that is not watched** | Built. Native connections are seen by the library that stands before libc, at no cost to Drumline's own |
| Ask seccomp about each `connect` | Not built. Each executor connects to every node |

An effect counts for the rest of the attempt, since a file or connection may stay open. Drumline's own S3 reads and Parquet writes look like effects too, which costs only time.

## Freed inputs

A stage is named after its inputs' digests. When room is short, as at 40 TB, `materialize()` frees those inputs, so a successor could not have found the rows without making all of them again.
So the query's record, the one that a checkpoint has for a lazy dataset, is put in three other nodes' stores. It is too large for the log. Lost blocks are made again at once and checked against it.
If one differs, the query starts afresh, so a function that draws random numbers still works.
