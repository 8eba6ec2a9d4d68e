# Helpers kept state that no walk saw

**Found by** its author, as a limit of 99cbae15, and widened by an independent check (a model). No release had it.

**How it showed.** Two slots trained another model than one, with exit code 0, if hidden state changed after the fork and spared a batch's
first 8 rows. A library's global, an environment variable and a hook on all PyTorch modules each did. Helpers also kept old values behind an enum's
method, a `cached_property`, a cached result changed in place, a patched library and `set_flush_denormal`.

**Cause.** The mirror used the checkpoints' walk, and took all that this passes over to be constant.

**Fix.** `map_reduce/libraries.py` lists what a fork may reach, and reads those libraries' settings in each call. With anything else the member computes alone.
On a loaded host with PyTorch imported, sending went from 0.10 to 0.16 ms of CPU for the nightly model, and from 0.37 to 0.49 for a small module.
A setting that a later NumPy or PyTorch adds must be added there. Until then only the probe guards it.

**Not built.** Checking whole pieces before each checkpoint misses state that changes and changes back, or that matters to rare rows. Checking every piece leaves no gain.

**Test.** `tests/training/test_helpers.py`, in which 17 cases failed without the fix.
