# A vocabulary could not read its own ids

**Found by** an independent check of the batch engine (a model).

**How it showed.** A UInt128 id with its top bit set ended in an error about parsing a file.

**Cause.** All integers were read back as Int128.

**Fix.** They are UInt128 where they need it. Others keep their type, and so their digests. It costs two more casts.

**Test.** `test_a_vocabulary_takes_ids_of_all_128_bits`.
