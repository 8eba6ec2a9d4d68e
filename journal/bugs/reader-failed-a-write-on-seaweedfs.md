# A reader failed a write on SeaweedFS

**Found by** two independent checks of 0.8.0 (models).

**How it showed.** 15 of 79 writes failed with `InvalidArgument` while another program only read.

**Cause.** A reader helps with a commit, so a staged file may have gone when the writer copies it. SeaweedFS answers that with
400, and we expected 404 or 403.

**Fix.** After such a refusal too, a listing says whether the source is there.

**Test.** `test_a_store_may_answer_a_copy_of_a_file_that_has_gone_with_400` in `tests/data/test_commits.py`.
