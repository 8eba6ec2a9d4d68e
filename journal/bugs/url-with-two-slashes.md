# A URL with two slashes blamed another writer

**Found by** trying the leads of the independent checks (a model).

**How it showed.** On SeaweedFS, a write to `s3://b/a//t` ran its whole query, said that another write had taken its place, and left its staged files. A read of `s3://b//t` raised `RecursionError`.

**Cause.** That store tidies `//`, `.` and `..` out of a key, so its listings lacked what had just been written.

**Fix.** A write to such a name looks for its first file, and is refused with the tidy name if that is not listed. A read is refused if the store lists files outside the folder. Tidying the name ourselves would be wrong on Amazon's S3, where `a//t` is another folder.

**Test.** `tests/data/test_s3.py`: `test_a_write_to_a_name_that_the_store_tidies_is_refused_and_leaves_nothing`, and the test after it.
