# A test of trimmed maps raced a measure

**Who found it.** CI, once.

**How it showed.** The rows were right, but no map had been trimmed, which the test requires.

**Cause.** The test only tells the scheduler that the disks are full. If their real room was measured before the repair began, the maps were rightly made whole. It fails when the account is made to report that room.

**Fix.** The test rules out that way, so every repair in it is trimmed. Its assertions and Drumline are unchanged.

**Test.** `test_rows_and_their_order_are_the_same_from_trimmed_maps`.
