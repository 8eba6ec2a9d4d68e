# Keeping the sides of a random split disjoint

**Problem.** Each side of `random_split` is a query of its own, and a row's side is drawn from the seed and the
row's place. Polars' `group_by` and `unique` order their rows differently in each process. So with one of those
inside a `map_batches`, the training and validation sides overlap, with no fault and no error. The block digests
do not help, because they compare attempts within one query. This was found by reading the code.

| Option | Verdict |
|---|---|
| Draw from a hash of the row | Equal rows all land on one side, and a float that rounds differently moves its row |
| Store the input once, for all sides | Nothing could stream, and the split would hold the whole dataset for as long as it lives. Left to the user: `materialize()` |
| **Note each partition's order, and compare between queries** | Costs a hash of the rows, and only if a function comes before the split |

Only the last was built (`data/planner/random_split.py`). Float and nested columns are left out of the digest unless there
are no others, so that added noise, which moves no row, is not refused.

The notes live in the driver, so they did not compare two programs. Since version 5 of the record, a draw after an unordered function
[goes by the values within each frame](bugs/split-after-an-unordered-function.md), and the sides [share one listing](bugs/late-file-in-a-split.md).

## Splitting a side again

**Problem.** A key's draw depended only on the key and the seed. The 80% side has draws below 0.8, so its own last tenth had no rows.
Draws by place had a milder form: a partition's first rows were drawn twice alike, which skews tiny partitions and samples of samples.

| Option | Verdict |
|---|---|
| Refuse a second split with the same seed | The usual three-way split would fail with default arguments |
| New draws whenever a split lies anywhere upstream | Figures from the training side are often joined to all rows, which are then split again. Keys would silently change sides |
| **New draws for each like split that chose the rows** | `data/logical/nested_splits.py` follows only inputs that decide which keys remain. Sides that are all concatenated again count as none |

The plan cannot show a side that went through files or was renamed. So each block's draws are also tested: if `n` distinct draws span `s`
of the range, chance gives that at most `n · s^(n-1)` of the time, and below 1e-18 the split is refused. Polars merged the two splits' filters, and so
showed the test the unfiltered keys, until a barrier was put between them.

**Not covered.** The test needs a few hundred distinct keys in a block. It also refuses files that hold all sides, each in files of its own.
Runs that began before version 4 of the record keep their old sides, which differ from those of a new query.

## Keys of 128 bits

**Problem.** Integers were wrapped to `Int64` for hashing, so that keys of different widths match. Keys that differ only in their high half,
such as IPv6 networks, then had one hash. A split of 10,000 of them gave 10,000 rows and none. A join of 2 million rows a side took 44 GB,
because `CountPairs` joined the two sides' distinct keys on their hashes. Both were found by running programs against Polars.

| Option | Verdict |
|---|---|
| Polars' hash for every 128-bit value | A small value would no longer match its `Int64` twin, and splits that were right would change |
| Refuse old runs that have such a column | Most hold small values or were merely slow, and they are promised their bits |
| **Add a scramble of the high half, if the value fits no 64-bit type** | Only wide values move. Every caller passes its record's version, which has no default, so mypy finds one that forgets |

`CountPairs` now adds up the rows of each hash before it joins. That gives the same count, so it holds for every version.
Decimals, floats, times, texts, binaries, and lists and structs of those lost nothing in a test of 4,096 keys each (`tests/data/engine/test_keys.py`).

**Not covered.** A run that began before version 4 keeps the old hash, with its lopsided split and slow joins.
