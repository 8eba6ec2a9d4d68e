# Lists of words, Booleans and categories passed the memory bound

**Found** by an independent check (a model) of the path of a row.

**Seen.** With no function of the user's, a node whose bound is 364 MiB held about 600 for lists of words, 1,050 for arrays of Booleans and 500 for categories with long names.

**Cause.** Frames are cut by a size that counted the 16 bytes of a text only at the top level, a Boolean as a bit, and a category as its code.

**Fix.** The size is that of the widest form on the way, over all nested values. The three cases now peak at 335, 319 and 266 MiB. Cuts are part of a plan, so this is version 9 of the dataset's record, and an earlier record keeps its sizes.

**Test.** `test_a_frame_is_sized_by_its_widest_form`, and `tests/formats/test_dataset_record.py`.
