# Large or many results of `dl.once` failed

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A result of 300 KiB was refused after `fn` had run. With 1,200 results of 240 kB, the next attempt's
request for them ended the controller, again at each restart.

**Cause.** Notes had the limit meant for names and arguments, and the whole log was sent in one message.

**Fix.** Notes have their own limit, and the log is listed in pages of 16 MiB.

**Test.** `test_once_records_its_largest_results_in_any_number` in `tests/training/test_rerun_inputs.py`, and
`test_a_long_log_is_listed_in_pages` in `tests/control/test_keys.py`.
