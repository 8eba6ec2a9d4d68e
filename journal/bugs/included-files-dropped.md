# `submit --include` dropped files without a word

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A job summed only some of its files. It lacked a name with two dots, a folder at which a link
pointed, and hidden subfolders.

**Cause.** `shutil.unpack_archive` skips names that contain `..`. Packing skipped any folder that it had seen under
another name, and used the filter for packages.

**Fix.** The node unpacks with `zipfile`, and restores the executable bits. Packing skips only links in a circle and the
folders of version control, environments and caches. It refuses a file that it cannot read.

**Test.** `tests/cli/test_jobs.py`: `test_every_included_file_arrives_with_its_mode`.
