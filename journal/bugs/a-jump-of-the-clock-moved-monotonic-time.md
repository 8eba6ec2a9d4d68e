# A jump of the time of day moved `time.monotonic` in a restart

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** The clock was set an hour ahead, and a member died. A loop with a deadline then ended early, with no error.

**Cause.** A restart bridged the pause by the time of day.

**Fix.** On the same boot of the same machine, the steady clocks keep their offset. Between machines only the time of day can measure the pause, so a jump still shows there.

**Test.** `test_a_jump_of_the_time_of_day_does_not_move_them_on_one_machine` in `tests/training/test_what_stays_new.py`.
