# `submit` crashed on text that is not UTF-8

**Found by** an independent check of the launchers (a model).

**How it showed.** Such an argument or `--env` value gave a traceback.

**Cause.** Requests hold UTF-8, and nothing checked before they were encoded.

**Fix.** `submit` refuses it, and says where it is without showing it.

**Test.** `tests/cli/test_scheduler.py`: `test_text_that_is_not_utf8_is_refused_without_its_value`.
