# An append of an included file blocked every retry

**Found by** an independent check of the operator's tools (a model).

**How it showed.** An unedited retry was refused at a finished append, whose rows came from a file that `submit` had sent.

**Cause.** Writes knew the file by the path and time of its copy, which each `submit` makes anew.

**Fix.** It counts by its name and bytes, as it did for runs. Jobs that 0.6.0 began keep the old form, so that their notes still match.

**Test.** `test_an_append_of_an_included_file_is_made_once`.
