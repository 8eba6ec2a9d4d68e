# The dashboard counted by the browser's clock

**Found by** an independent check of the dashboard in a real browser (a model).

**How it showed.** With that clock ten minutes ahead, 11 s showed as "10 min 11 s".

**Cause.** The page took the present time from the browser.

**Fix.** It takes the date of the server's reply. That has whole seconds, and is of the host that runs `drumline dashboard`.

**Test.** `test_times_go_by_the_servers_clock`.
