# A reused inode lost an epoch's log

**Found by** an independent check of the fixes (a model).

**How it showed.** On ext4, a loop removed set-up's files and opened a log in each epoch. A restart lost the rest of that epoch's lines. No release had this.

**Cause.** A file's origin was known by its inode's number, which the log then got.

**Fix.** Only files that are open or mapped have origins, and a descriptor keeps each one's number from being reused.

**Test.** `test_no_new_file_can_get_the_number_of_one_with_an_origin` in `tests/training/test_whole_files.py`.
