# Many reads slowed a submitted job

**Found** by an independent check (a model), before any release had it.

**Seen.** A `concat` of 600 Parquet files in as many folders took 56 s, and 7 to 10 s in 0.8.0. These are single runs on a loaded machine.

**Cause.** Each source noted a fact, and each note fetched all facts of the attempt twice.

**Fix.** A note fetches only the newest facts, while a refusal still fetches all. That took it to 24 s. A query's named files are now noted as one read, which took it to 11 s. Each folder that is a source of its own still costs a note.

**Test.** `test_a_note_fetches_no_known_facts_and_a_refusal_misses_none` in `tests/steps/test_facts.py`, and `test_a_querys_named_files_are_noted_as_one_read` in `tests/data/test_seen_tables.py`.
