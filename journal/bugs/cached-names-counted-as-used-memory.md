# A control group's cached file names counted as used memory

The memory watch took only cached pages off `memory.current`. That figure also has the kernel's cache of names and inodes, which grows with each file that is listed and goes only under pressure.
The watch acts before there is any pressure, so it could end tasks in a container that had room. `slab_reclaimable` now counts as spare, as it does in the machine's `MemAvailable`.

An independent check (a model) found this by reading, and the test uses made-up files. Version 1 of control groups does not report this figure.
