# A cut-off node renewed its own lease

**Who found it.** An independent check (a model) of a record of jobs under faults.

**How it showed.** A machine lost its link and then stood still for 3 s. Its step lived 1.5 s past its successor's start, and overwrote its file.

**Cause.** The leader waited a fixed time. The node counted looks, of which there are none in a stall, and meanwhile renewed the kernel's timer itself.

**Fix.** On several hosts only evidence renews the lease: a leader's answer, or most peers or controllers saying that they have no leader. A node that finds no leader now has about 1.5 s to spare for its first finding, where it had 3 s.

**Test.** `test_on_several_hosts_only_evidence_renews_the_lease` in `tests/node/test_cut_off.py`.
