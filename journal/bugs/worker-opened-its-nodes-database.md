# A worker opened its node's database

**Found by** an independent check (a model).

**How it showed.** With `connect(os.environ.get("TRIPS_DB", "dev"))` under `if db is None`, the program read `prod` and its task `dev`.

**Cause.** A worker has its node's environment, and code that opens a missing connection was trusted.

**Fix.** A connection's mark has a salted digest of each variable that flows into its assignment, or into a test that chooses it. If one differs on the worker, a use of the connection is refused by name. Sending the values would spread passwords, and override an address that a node has on purpose. Such nodes now need `__per_process__`.

**Left.** A name that is computed, or that another module or a library reads. Comparing the whole environment would refuse every worker on another machine.

**Test.** `test_a_worker_does_not_fall_back_for_want_of_an_environment_variable`, whose computed name is expected to fail.
