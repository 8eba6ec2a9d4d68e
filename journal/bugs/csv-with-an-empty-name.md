# A CSV file of one unnamed column lost rows

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** Of cat, dog, cat, cat and bird, only dog and bird came back.

**Cause.** The header `""` was passed over as an empty row. The first value became the header, and its repeats were dropped.

**Fix.** A first line of two quotes is the header if no record near it has a second field. Such a column is now named by the empty text, so a run that used its first value as the name is refused when it resumes.

**Test.** `test_an_empty_name_is_the_header_of_one_column`.
