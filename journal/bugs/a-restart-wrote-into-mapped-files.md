# A restart wrote into mapped files

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** Four ranks wrote their rows of one `np.memmap`. After a restart, rows from before the checkpoint were gone in half of the runs. A file that the loop only read lost another writer's update. With a tensor over a read-only mapping, every restart crashed.

**Cause.** Every array counted as private, writable memory. Each rank saved the whole file at its own moment, and wrote it all back.

**Fix.** `carried/mappings.py` asks the kernel whose memory an array lies in, and no restore writes to a file. Private mappings, nameless shared memory, blocks that the process made and files that set-up emptied are still restored.

That alone would have made `weights += ...` on a mapped file silently wrong, which 0.6.0 got right for one rank. Reads of a mapping cannot be seen, but a step that only writes results changes no byte when it is repeated. So the run stops if the first repeated step changes the file. That costs three more reads of the file at a restart, and refuses a loop that overwrites the same cells in every step. It misses sums that the first repeated step does not touch, so [another rule replaced it](a-mapped-sum-counted-lost-steps-twice.md).

**Test.** `tests/training/test_kinds_of_memory.py`.
