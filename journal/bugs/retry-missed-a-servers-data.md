# A retry kept work whose server had new data

**Found by** an independent check (a model).

**How it showed.** The model had the old rate from a URL.

**Cause.** Connections were not watched.

**Fix.** Work that connected through Python, other than for a tracker, is done again in a retry, as is work that started a child. It costs that work, or a refusal if it was an append, unless it is in `dl.once`. A native client is still missed: the library before libc cannot tell it from gloo, XGBoost or Drumline's own reads.

**Test.** `test_a_retry_notices_an_edit_on_a_server`.
