# A large side file counted by its size and time

**Cause.** To save reading it, a file of over 16 MiB was known by its size and time of modification. `cp -p`, `rsync -a` and `tar` set that time, so a retry kept work that was done with other content.

**Fix.** It is now digested. The program remembers the digest by device, inode, size and both times, unless the file changed within the last second. The digest is XXH3, which is far faster than any disk, while SHA-1 ran at 1.3 GB/s.

The time of change alone would have cost nothing. But it differs between hosts' equal copies, so a restart on another host would have begun an unfinished run anew. Content alone has no bound: functions may open a terabyte, which one host would have to read. So a call's first 8 GiB of input count by content, and further large files by inode and time of change, which errs towards doing the work again. Outputs always count by content, since one that seemed changed would pass for the user's edit, and a new run would start from it.

Releases before 0.6.0 noted only the size and time, so their runs are still compared by those.

**Tests.** `tests/cli/test_libraries.py` and `tests/runtime/test_marks.py`.

**Open.** So `train` waits until all outputs are read, which took 14 s for 6 GiB. The inputs' cap cannot simply be applied to them: outputs are also compared with their copies and with a repeated ending's files, which have other inodes.
