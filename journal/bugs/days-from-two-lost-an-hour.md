# Days that begin at 02:00 lost an hour in spring

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** With `every="1d", offset="2h"` in Paris, one hour's rows were in no window. Months from the 31st lost days
likewise. Polars 2.2 loses the same rows.

**Cause.** A window's end was counted from a start that the calendar had moved.

**Fix.** Where `period` is `every`, a window ends where the next begins. Other periods stay as in Polars.

**Test.** `test_windows_that_follow_one_another_have_each_row_once` in `tests/data/test_windows.py`.
