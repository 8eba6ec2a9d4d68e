# A Delta table's binary key came back escaped

**Found by** an independent check of the connectors (a model).

**How it showed.** Two bytes came back as twelve, and a filter for them gave no rows.

**Cause.** `deltalake` 1.8.0 escapes such a value twice in its log.

**Fix.** A binary key that consists wholly of such escapes is decoded. Another writer's key whose true bytes spell such escapes would now be misread. The log cannot tell the two apart.

**Test.** `test_a_delta_tables_keys_come_back`.
