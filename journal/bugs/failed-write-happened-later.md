# A write that had failed happened later

**Found by** an independent check of clients and connectors (a model).

**How it showed.** Keys expired just after an append's commit was decided. The user repeated it with new keys, and the rows were there twice.

**Cause.** It raised the same error as a write that had done nothing, though the next reader would complete it.

**Fix.** Any failure of the store from the verdict on says that the write may have been made, and to read the folder first. Without the store, the writer can neither finish nor know. A first form said so even if every try to store the verdict had been refused, which the check's control showed. That write is known not to be made.

**Test.** `tests/data/test_s3_rights.py`.
