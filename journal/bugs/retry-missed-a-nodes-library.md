# A retry kept work after a library was upgraded on the nodes

Libraries were compared only if the job's own list had changed. A retry now also compares the versions on the program's host. It does not
compare their files, since hosts may have other builds of one version. So a rebuild under one version stays open.

So does a large side file with an unchanged size and time. Its inode and time of change differ between hosts' equal copies, and a restart on
another host would take that for a change. Only its content could tell.
