# A restarted controller could not vote for a second

**Found by** a reading of the rules for rejoining, and then an independent check of suspected losses (models).

**How it showed.** If another controller was lost for good in that second, two sound ones elected nobody. If another's disk hung, the restarted one stayed out for as long as it did.

**Cause.** Every member that returned gave up its seat and joined as a learner, in case its disk had been rolled back. It asked for that after a mere read, which passes while a disk hangs.

**Fix.** It keeps its seat if its files are sealed and both others have just answered a read that takes a quorum. Each then holds every write, so nothing that it forgot can matter.
It must also have followed every start without a quorum, since only those can begin another history. If it then fails to start, or does not serve for 30 s, it is replaced.
A replacement begins with a write, which proves that the removal can be committed. The second without a vote remains for a member that has lost or copied files, or that comes last after all three have stopped.

**Second fix, in 0.6.0.** The last to start after a power cut now keeps its seat too. A start without a quorum lists, in its name, each log that it has compared with its own and found to be no longer and to have followed the same earlier starts.
Such a log cannot clash with anything that is written afterwards, since every new term is above its last. Dropping the record of starts altogether was rejected: two rolled-back members that went on alone would write other entries under the same terms.
A member with empty or copied files must still catch up before it votes. Another loss in that second is the loss of two disks.

**Test.** `tests/control/test_records_return.py`. The script that first showed the bug can no longer set it up. It timed the loss by the folder `etcd-replaced`, which appears when a member gives up its seat, and a member with its own files no longer does.
Timed by the line "rejoining" in the member's log instead, it passes.
