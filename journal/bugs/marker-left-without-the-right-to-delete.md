# A user who could not delete left a marker in a live table

**Found by** an independent check of clients and connectors (a model).

**How it showed.** The overwrite failed, and other libraries could no longer read the table.

**Cause.** The first deletion came after the markers had entered.

**Fix.** The write first deletes a file of its own staging folder. It costs one request.

**Test.** `test_a_user_who_may_not_delete_is_refused_before_the_table_changes`.
