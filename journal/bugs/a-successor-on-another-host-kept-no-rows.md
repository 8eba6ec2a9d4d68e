# A successor on another host kept no rows

**Found by** the rehearsal of `full`, on 11 machines that each had their own copy of 1.2 TB of logs. One host cannot show it, since its nodes share inodes.

A stored run's blocks are named after its files' inodes, so that none is mixed with those of a replaced file. A successor on another host sees other inodes.
It adopted nothing, read all input again to check the run's rows, and would then have made them once more. The old blocks stayed, since no process knew their names.
After 170 s the disks were full and the gang had taken no step. We stopped the run. We had known of the second pass, and taken it for a small cost.

| Rule | Outcome |
|---|---|
| Take a file of equal size and time for a copy | 0.7.0's guess |
| Digest each file when the call is stored | One process reads all input first, also from a shared disk |
| **Inodes matter only while some input is unread** | Chosen. Once the record has a digest for each task that reads a source, and the last stage reads only stored ones, every adopted or repeated output is checked against those. The run has its first rows, or fails |

The record then keeps the versions by which its blocks are named. Until then a successor with other inodes starts afresh, and now first deletes the run's other blocks.
On the same machines the gang stepped again 10 s after its program's machine was destroyed, with that machine's share made again.

A run that streams its input with no shuffle, or that loses its program before its first checkpoint, still reads its input again on such hosts.

**Tests.** `tests/steps/test_stored_runs.py`. Its swapped file was scattered, and so wholly stored: that run now ends with the first file's total. The refusal is tested with `shuffle="blocks"`.

**What the first fix broke.** An independent check (a model) replaced a file that both training and validation read. The run kept its old rows, validated on the new ones, and exited with 0.
A run whose validation shares a file with it now makes its scans again, 256 at a time, and compares their digests. That costs one read of the input and little room, and the old blocks stay.

**Open.** The check covers only what the run's own checkpoint has read. With a file of ones replaced by twos, both of these exited with 0:

- Training on materialized rows kept its total of 160, while validation read the file itself and gave 40 for 20.
- Of two runs side by side, the one with a checkpoint gave 200 and the other 400. Runs that share one dataset agreed, since it is materialized once.

Making the materialized rows' scans again would close only the first, and would refuse a sound copy if their function does not repeat. A finished call, or a value that the step has collected, leaves no digest at all.
The whole kind needs the ledger's digests in the job's log. Both cases are expected failures.

**A design for that, not yet tried.** `ledger._own_digest` already checks an account's digests against a file whose inode differs. So a successor need only begin each account from the log, by path, size and time.
The step's process would log its accounts with its `call` entry. The process that makes several calls would log new ones before each call's end, and before `BlockStream.record` first chooses `FILES_READ`.
