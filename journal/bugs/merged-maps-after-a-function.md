# A total's shuffle merged the maps of a function

**What happened.** The widest shuffles merge their maps, unless a function runs in them: a program that starts again would adopt
the merged outputs, and never learn which vocabularies the function had loaded. An independent check (a model) shrank the sizes,
and found that `map_batches(fn, schema=).select(...)` with a median had its maps merged all the same. The answer was right.

**Cause.** Totals and windows run an aggregate as a part of themselves. Its input only stands for a flow, and so shows no function.

**Fix.** A part's planner remembers the plan's own node, and asks that.
