# A job of 0.3.0 was trained again on its own result

Its notes are too few for a finished run to be alike, so after a lost machine nothing checked whether the program had saved over that run's input.
The test of this had been removed with the old mechanism. It is back, and the run at the same place is checked.
