# Open ends of training and replicas

**Found by** a review of the manual (a model). These are still open. Each row says whether a fix is impossible or only not built.

| What | Why it is open | Expected failure |
|---|---|---|
| A machine that computes wrongly goes unnoticed without a twin | Impossible. The training function is arbitrary, so any number that a rank sends could be right, and only computing it again can tell. That is `replicas=2` | None, since it would assert that any function's result is known |
| Checkpoints go on unchecked 30 s after a replica's loss | With no twin, nothing can check them, as above. Holding them would turn the next loss into the loss of all steps since. The run is then as safe as one without replicas | `test_held_replicas.py` |
| State in native code, a thread or a service is lost | [Impossible in general](hidden-state-that-matters-later.md). [The C library's generator](libcs-generator-began-again.md) is saved, and Numba's is not | `test_open_bugs.py`, `test_open_drain_bugs.py` |
| Such a loss passes after an edit, on another processor, or with `deterministic=False` | Impossible. Other bits are the only sign of it, and these three cause other bits by themselves. The steps cannot be repeated as before, since the old code or machine is gone. A run now [waits for its processor](a-run-changed-its-processor.md), which makes one case rarer | `test_open_bugs.py` |
| Without seccomp or `fanotify`, native reads are unseen | Such a kernel does not report them. Refusing every restart there would end every run at its first fault. A shim of libc would see some. No fix was tried | `test_open_state_bugs.py` |
| A replica repeats the line that its lost twin had just appended | [A fix was tried](a-replica-repeats-its-twins-append.md), and missed a replica that lags | `test_held_replicas.py` |
| `init_from` a checkpoint of 0.6.0 replaces constants other than floats | Impossible. That checkpoint has what set-up held as the loop began, not at the call of `track`. A value that was set after that call, as the manual advises, or that an earlier warm start filled, looks just like a constant | `test_open_state_bugs.py` |
| A run of 0.5.0 or earlier takes any edit, and keeps its release's flaws | Impossible. It has no record of its set-up to compare with, and its saved scores were made with those flaws. Refusing all such runs would break the promise that they resume | `test_open_old_runs.py` |
| A compiled run of 0.6.0 can fail the check of repeated steps | Impossible. Its kernels [went by the shapes that its process had seen](compiled-kernel-went-by-history.md), which that release did not save. Today's settings were tried, and give other bits than its recorded steps | `test_open_old_runs.py` |
| A job of 0.6.0 that samples with Polars in an unfinished `dl.once` is refused | No time. `once` now reseeds that generator, since its state cannot be read. Leaving that out for an old job needs a record of the release that began it | `test_open_old_runs.py` |
| A half-finished job of 0.2.0 repeats its writes | Impossible. It left no note or receipt, so its result looks like input | `test_open_old_runs.py` |
| A strided tensor of 0.6.0 passes for an edit | Impossible without a copy, since its stored digest has its address in it | `tests/formats/test_sealed_set_up.py` |
| A harmless native cache stops a restart | Its contents at the checkpoint are not known, so it looks like a count. We tried leaving such reads to the check of repeated steps. A loop then read a later step's file with no error, and the cache was still refused for being both read and written. Digesting all that native code opens would slow every first start, and was not tried | `test_open_state_bugs.py` |
| A helper's branch on the clock costs a loop its replicas | [A fix was tried](clock-in-the-loop-drops-replicas.md), and could hide lost state | `test_whole_state.py` |
| A resume is refused for a harmless value, such as the last loss | [Only the user knows](a-resize-guessed-which-counts-were-shared.md) whether it is added up later | `test_open_state_bugs.py` |
