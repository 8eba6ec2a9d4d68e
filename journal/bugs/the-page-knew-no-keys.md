# The page knew no keys

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** `#job=KEY` said that the cluster never had it, and no row named a key.

**Cause.** Jobs were looked up only by id.

**Fix.** The page takes an id or a key, as the command line does, and shows the key.

**Test.** `tests/dashboard/test_misleading.py::test_a_job_is_found_by_its_key`
