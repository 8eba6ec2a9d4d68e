# A read waited for a full disk beside an empty arena

**Found by** CI, in `test_a_disk_that_fills_under_a_member_costs_no_restart_and_no_checkpoint[3-3]`. It showed again in one of 36 runs on a busy host.

**How it showed.** The gang restarted with "no room for 2,057,184 bytes in the store or on disk". A log of each refusal showed that the node's arena of 31 MB was empty by then.

**Cause.** A read that found no hole in the arena was given a spill file, and then tried only that file for 20 s. The program moved the node's rows away, which freed the arena. What it freed of the disk went to whatever was filling that.
Since spills leave a 32nd of the disk, a read could no longer win that race.

**Fix.** After each refusal, `Space.fill` asks for room in the arena, as a producer does, and goes on there. That also holds for copies of objects.

**Test.** `test_a_read_that_a_full_disk_holds_up_takes_the_first_room_in_memory` in `tests/node/store/test_disk_room.py`.
