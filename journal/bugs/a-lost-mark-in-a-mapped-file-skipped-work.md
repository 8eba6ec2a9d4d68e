# A lost step's mark in a mapped file skipped its work

**Found by** an independent check (a model) of [the previous fix](a-mapped-sum-counted-lost-steps-twice.md), which caused it.

**How it showed.** `if not marks[i]: work(); marks[i] = 1` did no work when its step ran again, and the run finished. A loop that only stored results was ended, if it did so through a helper or read them at the end. While fixing it we found a third: `errors[:] = nan` in set-up wiped the saved steps' rows at a restart, in silence.

**Cause.** The rule held two guesses: that an array is read if its bytecode cannot prove otherwise, and that a file which does not change again was changed by someone else.

**Fix.** A file that is not as at the checkpoint must not be read until the run has passed the lost steps. Both halves are now observed.

- Before the user's code runs, `MADV_DONTNEED` takes the mapping out of the page tables, and afterwards `/proc/self/pagemap` shows whether anything used it. That covers native code and every view. Assignments to an `np.memmap` go through a second mapping, so they leave no trace. A fork, or a kernel that does not tell, counts as a read.
- A member with such a file tells the program how far it may go before it gets there: twice an epoch, and about once a second.
- Set-up has wiped a file if it used the mapping, the file changed meanwhile, and saved steps had written it.

The final checkpoint also read a mapping that the function had closed, and crashed. Closed ones are now passed over.

An independent check (a model) of this fix found three faults in it. `losses[:] = 0` above the batch loop wiped saved steps, so the file is now compared after that code. A second `np.load` passed the mapping by, so an open counts as a read. An input of a run of 0.6.0 had no digest and was refused, so its time of change decides.

The bytecode stays, only as a proof that an array is never read. It spares the digests, and serves tensors and plain arrays, whose assignments are not diverted.

| Not chosen | Why |
|---|---|
| Write the checkpoint's contents back | That was 0.6.0's bug |
| Repeat the steps on a private copy | Each checkpoint would hold the file, and ranks would not see each other's writes |
| A subclass that notes reads | `np.asarray` and the buffer protocol pass it by |

**Cost.** An input that another writer updated during the lost steps now stops a restart that reads it, as any other file does. `changed=` lets a resume go on. A test had that case pass, but made the update in a lost step, so it asserted this very bug. If the program is lost too, nobody knows how far the steps came, so any read is refused. A page that the kernel evicts between a read and the end of the same step would be missed.

**Test.** `tests/training/test_mapped_files.py`.
