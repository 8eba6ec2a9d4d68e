# An import in the loop made a resume need the old token

**Found by** an independent check (a model). A loop that imported `sklearn.metrics` after its first epoch was refused on a rebuilt cluster, over `$KMP_DUPLICATE_LIB_OK`. 0.5.0 resumed it.

**Cause.** All changed variables are sealed under the token, and libraries set some for themselves. An audit hook showed that PyTorch, Lightning and scikit-learn set each of theirs while one of their modules is imported, as by the first optimizer.

**Fix.** The checkpoint names that module beside the sealed value. Under another token it is imported again, and sets the variable again. Storing such values openly was rejected, since a library may load keys as it is imported.

**Test.** `tests/training/test_saved_variables.py`.
