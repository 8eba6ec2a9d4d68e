# A Delta write could return before its log was on the disk

**Cause.** The library syncs nothing, so we sync after it, and missed three cases. The checkpoint that follows a commit was never synced. A program with no job log synced only the newest version, which could be a rival's. And an attempt that failed, and then found that an earlier one had committed, synced nothing. All were found by reading.

**Fix.** Every way to success goes through one function, which syncs each offered version and its checkpoint. The test is `test_a_commit_and_its_checkpoint_are_synced_though_a_rival_has_followed`.
