# Putting a file back could lose a version of it

The run's version was kept by a hard link whose failure was ignored, as on a file system without links, or if another cluster's `r1` had the name.
A move replaced such an earlier version, a symbolic link became a file, and any other error let the run read its own result.

The version is now copied under a free name, with a lock against other ranks, and a file that cannot be put back is refused.
Writing in place would keep a program's open SQLite connection, but its cache goes by a counter that would repeat, so the file is still replaced.
