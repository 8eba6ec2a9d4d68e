# A selector among keys missed a new column

**Found by** an independent check (a model), before any release had it.

`group_by(pl.all()).len()` and `unique(cs.starts_with("x")).select("a")` ignored a further column in a file that was not sampled. They merged rows that differ in it, where 0.7.0 refused the file.
The same held for the keys of sorts, joins, splits and `repartition`.

Keys are spelled out as names when the plan is built, so the query passed for one that [names its columns](../reading-what-is-used.md). Only selectors in expressions had left a mark.
Now `resolve_keys` notes any selector, and the node that takes those keys gets `had_selector`. No fingerprint changes.

That analysis has since been [replaced by a rule](a-sample-decided-results.md).
