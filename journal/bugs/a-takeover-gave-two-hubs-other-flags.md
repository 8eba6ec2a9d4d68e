# A takeover gave two hubs other flags

**Who found it.** The tests, once, on a host with a load of over 130.

**How it showed.** Just after a replica took over, the gang restarted with "two hubs gave other sums". That cost time, and no wrong answer.

**Cause.** We did not reproduce the run, so this is from reading. A replica that is left alone puts its flags, such as the wish for a checkpoint, into its very next call.
Its lost twin may already have sent its part of that call, without them. The hub that has that part and a new hub that has only the survivor's then answer with different flags.

**Fix.** The survivor adds no flags of its own until two calls past the newest that it knows of. A twin that died while it confirmed a proposal, or was further ahead than the sums that the survivor had read, can still cause such a restart.

**Test.** `tests/training/test_missed_sums.py::test_a_survivor_adds_no_flags_to_a_call_that_its_lost_twin_may_have_made`
