# A retry kept work after a library was changed on the nodes

**Cause.** At first, libraries were compared only if the job's own list had changed. Then a retry compared the versions on the program's host. That missed a rebuild under one version, and any library that this host lacked. The program's host was the wrong witness, since the workers had done the work.

**Fix.** With each import, a worker now reports a digest of the hashes in the distribution's `RECORD`. A retry asks every node what a new worker would import. A library has changed if a build that was used is on no node, or if another has been installed since the work began. A library in a folder that was added to the path later, as setuptools does for those that it bundles, is looked for in that folder, or it would seem gone in every retry.

| Other rule | Why not |
|---|---|
| Compare the digests on the program's host | Hosts may have other builds of one version, and a retry may start on another host |
| The used builds must equal the present ones | On a cluster with two builds, of which the gang used one, every retry would train anew |
| The used builds must still be somewhere | One node that a rollout had missed would keep the old work |

**A second gap.** What a run used was noted only when a worker reported a file or a variable, so a run that was cut off could lack its last imports. It is now also noted at the run's start, and for each new build.

Workers have NumPy, Polars and PyArrow from their node's warm parent and do not report them, so the program's builds stand for those. An edit by hand to an installed file leaves `RECORD` as it was, and is not seen.

**Tests.** `tests/cli/test_libraries.py` and `tests/runtime/test_marks.py`.
