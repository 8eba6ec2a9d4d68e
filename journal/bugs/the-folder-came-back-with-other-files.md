# `gang.folder` came back with other ages and links

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** After a restart, the newest file by `getctime` was the oldest, and a hard link or a mapping of set-up's file had the contents of the file that had replaced it. `load_checkpoint(name).folder` lacked symbolic links. One worker's folder went to several unasked.

**Cause.** A restore touched files in the order of their names, and let each name keep its inode. The check of a resize looked only at ranks above 0.

**Fix.** A checkpoint has the order of the files, and says which of set-up's files each name is. Links inside the folder are followed, and rank 0's folder counts too.

**Test.** `test_files_keep_their_order_of_age` in `tests/training/test_whole_files.py`. Those below it show the rest.
