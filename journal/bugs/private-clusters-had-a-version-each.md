# Private clusters had a version each

**Found by** an independent check (a model), by reading the code, before any release had it.

A private cluster's folder stayed only for named runs, so `keep(days=3)` could end with its program. Where two folders stayed, each had its own version of a name, and a later program silently got that of the folder it was given.

A name of kept rows now marks its folder as a run's name does. A program with another folder is refused, since a dataset cannot read another cluster's rows. The error is no `InputError`, which programs take to mean that the name is free.

**Test.** `test_kept_rows_outlast_their_program_and_a_second_folder_has_no_version_of_its_own` in `tests/launch/test_kept_runs.py`.
