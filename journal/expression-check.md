# Refusing expressions that need other blocks

**Problem.** `filter`, `select` and `with_columns` run on one block at a time. `x - x.mean()` would run without
complaint and give each block its own mean: a wrong answer that a small test, with one block, never shows.

| Option | Verdict |
|---|---|
| Compute them across blocks | Aggregates are easy, but `shift`, `rank`, `rolling_*` and `over` each need their own distributed operator. Not built: the error names the `group_by` or `repartition` that does it |
| A list of forbidden operations | Each Polars release adds some, and they would pass |
| Run on a sample, whole and in halves | `forward_fill` passes on a sample without nulls. Needs types, which are unknown after `map_batches` |
| Ask Polars about the whole expression | Not enough: see below |
| **Walk the serialised tree, and accept only what is shown to be row-wise** | An unknown operation is refused, so a new Polars can only make it stricter |

**What Polars 2.2 says** (`meta.is_row_separable()`, `meta.is_length_preserving()`):

| Expression | Separable | Keeps length | Safe by block? |
|---|---|---|---|
| `drop_nulls()`, `explode()` | yes | no | No: columns would fall out of line |
| `list.sample(1)` | yes | yes | No: the draws depend on the cuts |
| `to_physical()` | yes | yes | Not for a Categorical, whose codes depend on the process |
| `str.to_date()` | no | yes | Yes, if strict |
| `is_in(column)` | no | yes | Yes for a List column, and no for a flat one |
| `pl.all() + 1` | raises | raises | Yes |

So the walk handles structure itself and asks Polars both questions about one function at a time, with plain
columns for its operands. The exceptions are named in `expressions.py`. The few that need types are checked
again when the first rows come, if the plan had no schema.

**How we know.** A throwaway script called the public methods of `Expr` and its namespaces, and Polars'
top-level functions, on 13 columns with 53 sets of arguments. Polars could evaluate 3,806 of the calls. The check
accepted 1,919, and each gave the whole frame's answer on blocks of one row and of four. Among the refusals,
`reduce`, `cum_reduce`, `arr.to_struct`, `lower_bound` and `upper_bound` look needless. Run in one process, the
script cannot see what depends on the process. Comparing two processes found one such case: `hash()` goes by a
category's text, but by its code inside a list. That is refused too.

**Risk.** The JSON form of expressions is not a stable interface. `tests/data/test_expressions.py` holds both
lists, accepted and refused, so an upgrade that changes the form fails there.
