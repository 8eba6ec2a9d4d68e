# A read-only view of a dict stayed old

**Found by** an independent check of clients and connectors (a model).

**How it showed.** After the first call, changes of a dict never showed through its `MappingProxyType` on workers.

**Cause.** The view was pickled as a new copy of the dict, so the dict itself was neither watched nor shared with it.

**Fix.** The view is pickled with the mapping that it shows.

**Test.** `tests/runtime/test_replaced_objects.py`: `test_a_read_only_view_shows_each_change_of_its_dict`.
