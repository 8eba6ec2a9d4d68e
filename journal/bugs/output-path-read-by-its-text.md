# `overwrite=True` cleared another folder than its path names

**Found by** an independent check of the clients and connectors (a model).

**How it showed.** `write_parquet("", overwrite=True)`, as from an unset variable, deleted every Parquet file below the working folder. `link/../out`
meant `./out`, to readers too.

**Cause.** `os.path.abspath` goes by the text.

**Fix.** An empty path is refused, and all before a `..` is resolved as the kernel does. Other links stay in the path, since hosts may resolve them
differently.

**Test.** `tests/data/test_commits.py`: `test_a_path_means_what_it_means_to_the_kernel`.
