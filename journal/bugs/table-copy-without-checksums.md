# A node's copy of a table had no checksums

**Found by** an independent check of a recorded history (a model).

**How it showed.** One block of zeros gave 249 wrong scores of 100,000.

**Cause.** The copy was mapped and trusted.

**Fix.** Each row ends in a checksum, which each lookup checks. A damaged copy is made again. It costs four bytes a row on the disk, and a product and a copy for each lookup. A checksum for each chunk would have made a lookup read far more than its row.

**Test.** `test_a_nodes_copy_is_made_again_if_its_bytes_change`.
