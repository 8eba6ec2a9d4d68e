# A short slow spell lost a node's outputs

**Found** by an independent check (a model) of recovery.

**Seen.** A link that was slow for 5 s had its node's whole share of the scan made again, which was 4.2%.

**Cause.** One timing decided, and the node was not tried again for 30 s.

**Fix.** A slow link is timed again after 10 s, and only then shunned. One that stays slow costs those 10 s more.

**Test.** `tests/data/engine/test_blame.py`.
