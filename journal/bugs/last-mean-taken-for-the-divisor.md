# A loss's last mean was taken for its divisor

**Seen.** An independent check (a model) compared ordinary losses with one process's gradient, on ranks of 2, 4 and 3 rows. No release had the first two faults.

| Loss | Error | Why |
|---|---|---|
| `cross_entropy(...).mean()` | 7% | The mean of one number divides by 1, so all ranks counted equally |
| `errors.mean(0).mean()` | 10% | The last mean divides by the columns, with the same effect |
| The first, with ignored tokens | 39% | The tokens were never reached |
| `(losses * mask / mask.sum()).sum()` | 15% on equal ranks, or NaN | The sum hid the division |
| `0 * x.sum()` for an empty mask, on two ranks | 33% | One rank's divisor agrees with any rule, so rows counted |

**Cause.** The reading of the graph ended at the first sum or mean, although a sum is linear and may have its divisor inside.

**Fix.** It goes on through a reduction of one number, and through scalings and means over the first axis just inside a reduction. A rank that has rows but no term is refused unless the others' means are by rows.

**Then.** The graph shows a division, but not that the divisor is a count which adds up over the ranks. A formula between two means was still 8% off, so [the graph now only refuses](../stated-weights.md).
