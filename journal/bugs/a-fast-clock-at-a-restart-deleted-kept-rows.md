# A fast clock at a restart deleted kept rows

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** A controller started with a clock that was 9 hours fast for 4 s, and deleted rows that had just been kept for 8 hours. A timeout could pass in the same way.

**Cause.** Jumps were seen only within a term. The correction then moved each end back by 9 hours too.

**Fix.** No jump brings an inherited end forward, and a leader ends no inherited span for a fiftieth of the time that seems to have passed since the last one, up to 10 minutes. A clock that stays wrong for longer is still believed.

**Test.** `test_nor_does_one_that_is_fast_when_a_leader_begins` in `tests/control/test_kept_rows.py`, and its twin in `test_series.py`.
