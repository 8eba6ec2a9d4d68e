# A second full disk deleted a log's beginning

**Found by** an independent check (a model).

**How it showed.** An 11 MB log lost most of the lines that were written before its disk first filled.

**Cause.** Since refused output is served from memory, each gap begins a new file. Two files were kept, whatever their size. 0.6.0 did not have this bug.

**Fix.** A file goes only once more than 32 MiB have followed it. A log still takes at most 64 MiB.

**Test.** `test_gaps_delete_no_output_until_enough_has_followed_it`.
