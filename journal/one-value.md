# Giving a dataset one value

**Problem.** Rows leave a hash shuffle by bucket, and a join's order depends on which side is broadcast. Both follow from sizes, and so from the
columns and filters that the rest of a query pushes down, and from whether a node is shared. A step that keeps first rows, numbers rows or draws by
place turns that order into rows, so one dataset had other rows in another query.

| Option | Verdict |
|---|---|
| Order each reducer's output by key hash | It would not settle a broadcast join against a shuffled one, it sorts every shuffle, and it changes the order of every program's rows |
| Share one unpruned input among all its users | Mends one query. Two queries would still differ |
| Store such a step's rows | Nothing could stream, and lost rows are made again by the same plan anyway |
| **Plan such a step as if it were collected alone** | Its plan then follows from what lies beneath it, so its rows do too. Plans without such a step are unchanged |

`data/logical/fences.py` gives the step its own copy of the plan beneath it, down to the sources or to other such steps, and puts a `Fence` above it,
past which no filter or choice of columns moves. Each part of the query has its own fence around the one step, and stores the rows if that part uses
them twice. The step itself is never stored for sharing, since that would recut the rows for a part that alone would not store them. Its stages
still run once, so `n` nested steps cost at most `n` passes over the input, where copying whole plans cost 2ⁿ.

A step needs a fence only if its input's order is loose: a shuffle lies beneath it with no fence between. An aggregate counts as going by order
unless it is known not to. A draw always needs one, since it goes by partitions too.

**Cost.** Columns and rows that only later steps drop are carried through the step. An input with other uses is computed again for them,
back to [its last function](bugs/function-ran-twice-in-a-query.md).
The nightly job's rows, from 1 GB of logs, are the same and in the same order as in 0.4.0.

**Not covered.** Sums of floats can differ in their last bits between two uses. A function whose result depends on where its frames are cut has
one value only after a shuffle, `repartition` or `range(blocks=)`.
