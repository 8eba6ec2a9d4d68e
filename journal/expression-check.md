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
| `str.to_date()` | no | yes | Only for year-first dates: see below |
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

**What that missed.** The script ran in one process, at the top level only, and the check listed the functions that show
category codes. So it was a list of forbidden operations after all, and it did not look inside `list.eval`,
`struct.with_fields` or `agg`. We had also believed that a strict `to_date()` guesses alike in all blocks. It does not: a
block that begins with `01/02/2027` is read day-first, while Polars on the whole column fails.

`tests/data/generated_expressions.py` now calls every method on 12 columns in four scopes, in three processes that cut the
rows and number the categories differently. On the old check, 112 combinations of method, scope and column gave different
answers. Besides the known ones there were `list.max` and `list.min` of categories (Polars compares the codes), `peak_max`,
`peak_min`, `interpolate`, `cat.to`, unseeded `sample` and `shuffle` in `agg`, and the order of `mode` and `value_counts`.
We would have listed none of these. `approx_n_unique` passed at 24 rows, and only gave itself away at 40,000, by returning
the same estimate for categories as for the integers 0 to 976.

| Option | Verdict |
|---|---|
| Add them to the forbidden list | The next one passes again |
| Refuse `Categorical` in every function | `is_in`, `fill_null` and `n_unique` are everyday uses |
| Cast categories to text inside each expression | Changes output types, and costs on every row |
| **Allow only functions that are listed as going by the text** | Chosen. Types in nested scopes come from Polars, by wrapping the node in its parents |

For dates, refusing every `to_date()` without a format was simplest, but ISO dates are the commonest use, and adding
`format=` would change the plan of a saved run. The optimiser instead makes any value that does not begin with a year
unparseable, so no block can choose the day-first family. It fixes the order of `mode` and `value_counts` in the same pass.
Of the 6,630 calls that Polars evaluates and the check accepts, none differs now.

**Risk.** The JSON form of expressions is not a stable interface. `tests/data/test_expressions.py` holds both
lists, accepted and refused, so an upgrade that changes the form fails there.
