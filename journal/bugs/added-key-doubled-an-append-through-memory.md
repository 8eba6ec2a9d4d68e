# A retry that added `dl.once` doubled an append through memory

**Found by** a tester of the operator's tools (a model). Release 0.6.0 has it too.

**How it showed.** A program read a table, added rows in memory, overwrote the table and failed. The refusal of its retry advised a key.
With that key, the retry added the rows again, with exit code 0.

**Cause.** A write of rows from memory was compared only with writes under the same keys. Only a lazy append looked for an added key.

**Fix.** Both now look at the earlier try's writes whose keys the new ones extend. The refusal says to take the finished write out, and
that a key helps only later jobs. The cost: a retry that adds a key to an overwrite with other rows from memory is refused if the
program has opened that table, as it is without the key.

**Test.** `tests/data/engine/test_added_keys.py`.

**Narrowed.** A later check found that the first keyed update of a table was refused if the program had begun that table without a key. So a write that began its table no longer counts. If that write was itself the append, a key still doubles it: `test_a_first_append_through_memory_is_not_doubled_by_a_key` is expected to fail.
