# A failure's panel never loaded again

**Found by** an independent check of the dashboard in a real browser (a model).

**How it showed.** After a pause of the controller, "It could not be read" stayed.

**Cause.** Each part was asked for once.

**Fix.** It is asked for every second until it comes.

**Test.** `test_a_traceback_that_could_not_be_read_is_asked_for_again`.
