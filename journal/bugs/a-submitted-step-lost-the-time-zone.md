# A submitted step lost the program's time zone and umask

**Found by** an independent check of steps (a model).

**How it showed.** A program set `TZ` and called `time.tzset()`. Its steps had that zone's date under `python`, and UTC's when submitted.

**Cause.** The stored environment was applied after the C library had read `TZ`. The umask was not stored.

**Fix.** The process that loads stored code calls `tzset`, and takes the umask.

**Test.** `test_a_step_has_the_programs_time_zone_and_umask` in `tests/steps/test_scripts_definitions.py`.
