# A stopped program's pace was shown as live

**Found by** a check of the dashboard in a browser (a model).

**How it showed.** With its program stopped for 26 s, a run's rate and time left were shown with no sign that they were old.

**Cause.** The controller showed the last report, whatever its age.

**Fix.** After 5 s without a report it shows no pace, and the job waits for "its program, which has not reported".

**Test.** `tests/control/test_archive.py`: `test_the_pace_of_a_program_that_has_stopped_reporting_is_not_shown`.
