# Open ends of training and replicas

**Found by** a review of the manual (a model). These are still open. Each row says whether a fix is impossible or only not built.

| What | Why it is open | Expected failure |
|---|---|---|
| A machine that computes wrongly goes unnoticed without a twin | Impossible. The training function is arbitrary, so any number that a rank sends could be right, and only computing it again can tell. That is `replicas=2` | None, since it would assert that any function's result is known |
| `init_from` a checkpoint of 0.6.0 replaces constants other than floats | Impossible. That checkpoint has what set-up held as the loop began, not at the call of `track`. A value that was set after that call, as the manual advises, or that an earlier warm start filled, looks just like a constant | `test_open_state_bugs.py` |
| A run of 0.5.0 or earlier takes any edit, and keeps its release's flaws | Impossible. It has no record of its set-up to compare with, and its saved scores were made with those flaws. Refusing all such runs would break the promise that they resume | `test_open_old_runs.py` |
| A compiled run of 0.6.0 can fail the check of repeated steps | Impossible. Its kernels [went by the shapes that its process had seen](compiled-kernel-went-by-history.md), which that release did not save. Today's settings were tried, and give other bits than its recorded steps | `test_open_old_runs.py` |
| A job of 0.6.0 that samples with Polars in an unfinished `dl.once` is refused | No time. `once` now reseeds that generator, since its state cannot be read. Leaving that out for an old job needs a record of the release that began it | `test_open_old_runs.py` |
| A half-finished job of 0.2.0 repeats its writes | Impossible. It left no note or receipt, so its result looks like input | `test_open_old_runs.py` |
| A strided tensor of 0.6.0 passes for an edit | Impossible without a copy, since its stored digest has its address in it | `tests/formats/test_sealed_set_up.py` |
| A helper's branch on the clock costs a loop its replicas | [A fix was tried](clock-in-the-loop-drops-replicas.md), and could hide lost state | `test_whole_state.py` |
| A resume is refused for a harmless value, such as the last loss | [Only the user knows](a-resize-guessed-which-counts-were-shared.md) whether it is added up later | `test_open_bugs.py` |
