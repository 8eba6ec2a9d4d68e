# A resume cut saved lines off a log

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** Set-up wrote a header, and each epoch appended in one `with` block. After a resume, the lines of steps 35 to 39 were gone.

**Cause.** A checkpoint measured only the files that were open, or had been opened since the last one. A file that had been closed since kept its old size, and was cut to that.

**Fix.** Each checkpoint looks at every file that the process has changed, which costs one `stat` each. A size from an older format is never cut at, so lost steps' lines may then appear twice.

**Test.** `test_a_resume_cuts_no_saved_line_off_a_log` in `tests/training/test_whole_files.py`.
