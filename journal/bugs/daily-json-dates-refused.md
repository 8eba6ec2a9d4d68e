# Daily JSON files were refused for the first twelve days of a month

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** With `schema={"v": pl.Date}`, a file with `01/02/2027` raised `InputError` beside one with `25/01/2027`.
Release 0.4.0 read both.

**Cause.** Each sampled file had to show by itself whether the day comes first.

**Fix.** A column is refused only if no sampled file shows it.

**Test.** `tests/data/test_silent_changes.py`: `test_one_json_file_shows_the_order_of_all_files_dates`.
