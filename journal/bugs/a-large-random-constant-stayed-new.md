# A large random constant stayed new

**Found by** a review of the manual (a model), which admitted it.

**How it showed.** Set-up drew an unseeded projection of 128 KiB. After a restart the run went on with another, and finished.

**Cause.** No copy of such a value is kept, and whatever differed again in a second start was taken for scratch memory.

**Fix.** That start fills new memory with a known byte, so scratch memory can be recognised. Any other array, text, bytes or container of plain values now stops the run, as the contract says. A dict with the same entries in another order, as from a `group_by`, still passes: the record has a digest that ignores order. Keeping copies was not chosen, because nothing tells a random array from gigabytes of features before the restart.

**Cost.** A run whose large random array does not matter is stopped too, if its loop can read it. One test used such an array to force a second start, and now uses a dict.

**Still open.** A library's own object, or a very long container of tuples, that differs at every start stays new. A client with a random id and a shuffled data frame both show only as another pickle.

**Test.** `tests/training/test_what_stays_new.py`.
