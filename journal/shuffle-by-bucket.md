# The shuffle at 40 TB: bucket by bucket

The [two passes](two-pass-shuffle.md) of 0.5.0 held the rows twice, and on 300 machines sent nearly all of them twice.
Now one node splits a bucket, reduces it and deletes it.
