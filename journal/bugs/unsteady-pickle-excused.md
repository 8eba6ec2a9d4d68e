# A drawn estimator or frame was replaced at a restart

Equal frames and clients can have other pickles, so another pickle was never held against a library's object. Frames are now [compared by value](../declared-set-up.md), and any other difference stops the run.
