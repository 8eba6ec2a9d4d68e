# A swapped object passed on a store without ETags

Size and time stood in for the ETag, and a replacement can keep both. Such a store is now refused. `tests/data/test_unnoticed_damage.py` has the test.
