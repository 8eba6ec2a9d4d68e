# Records that 0.4.0 had condemned for a restart stayed so

**Found by** a reading of the fix for such verdicts (a model).

**How it showed.** Sound records served nothing after the upgrade, as before it.

**Cause.** The verdict is stored, and nothing looked at its grounds.

**Fix.** One that names a term, an incarnation, an attempt or a generation becomes a doubt, which `drumline confirm-records` ends. A node that has a newer commit condemns them again.

**Test.** `test_a_verdict_of_an_earlier_release_that_rests_on_no_commit_is_only_a_doubt` in `tests/control/test_doubted_records.py`.
