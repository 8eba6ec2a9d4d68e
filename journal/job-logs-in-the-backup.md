# A keyed job's log is kept in the backup

## The problem

On Slurm a requeue makes a new cluster. All that makes a retry safe was in the old controller's records, so on a real Slurm one requeue
gave a table 300 rows with 200 ids, and a model of two nights 300 rows for 200.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A mark in the backup before each unsafe call, as `dl.once` had | It can only refuse, and each new kind of call needs its own |
| The controller's folder on a shared disk | It serves only Slurm, puts SQLite on a network disk, and brings back records of nodes that are gone |
| A copy of the log at the last sync | A killed machine makes no last sync, and the log would be behind the job's effects |
| Each note goes to the backup before the program hears that it is kept | Chosen. The controller reads no note, so every rule of retries holds across clusters as it is |

## Choices within it

- **Each key has its own claim.** Claiming the whole backup would let a cluster that scores stop one that trains.
- **The agent has a second queue for logs.** In the first, a note would wait behind the copy of a large model, and cost a whole listing.
- **The log is sealed under the token.** It holds pickles and users' values. Without the token a key is refused, and models still load.
- **A run is linked by its id, name and start.** One with no copy is begun again, as after a deletion. If a newer model of its name exists, the key is refused instead, since the run could start from that.
- **The format keeps its number.** Earlier releases leave `jobs/` alone.

## Costs

Each note of a keyed job takes one write and four small listings of the backup. That was not timed. A keyed job neither starts nor passes such a call while the
backup is away, where it used to train and fail only at the run's end. The log of a key that never finishes stays.

## Left open

A log that loses its newest file after its cluster has gone looks whole. Two clusters that run one key at once can both be inside one call. Only
the later goes on from it.
