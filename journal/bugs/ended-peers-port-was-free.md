# A test's ended peer did not refuse

**Found by** a whole run of the tests.

**How it showed.** `test_it_goes_by_its_peers[has ended]` failed once in four runs.

**Cause.** The test closed a server and counted on its port to refuse. Another test's server probably took that port. This was not reproduced.

**Fix.** The port stays bound without listening. The assertion is unchanged.

**Test.** That one.
