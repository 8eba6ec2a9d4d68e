# A whole partition of 0.5.0 was refused under another name

Those files count only the whole write, and the reader took a folder for a partition by its name. A link such as `latest`, or a copy of one day, seemed to lack files. The footer now decides, since it notes the keys. `tests/data/test_whole_tables.py` has the test.
