# A retry kept work whose server had new data

**Found by** an independent check (a model).

**How it showed.** The model had the old rate from a URL.

**Cause.** Connections were not watched.

**Fix.** Work that connected through Python, other than for a tracker, is done again in a retry, as is work that started a child. It costs that work. At first this held for all work, and an independent check showed that a plain requeue then refused a finished append, and replaced a model that `dl.once` had published. So work is kept, as before, if an append or a record came with it or after it. A native client is still missed: the library before libc cannot tell it from gloo, XGBoost or Drumline's own reads.

**Test.** `test_a_retry_notices_an_edit_on_a_server`.
