# An early loss stopped a series

**Found by** an independent check (a model) of what the manual admits.

**How it showed.** A node that was lost during the program's imports gave 75 for the night, its retry and the next night, though every step was repeatable.

**Cause.** A program that has declared nothing yet looks like one that has sent a mail.

**Fix.** `submit --repeatable` says that the top may run again, and refuses it writes and runs. A statement in the script would come too late for a loss during the imports before it. The fault tests now pass it, and no longer excuse exit code 75.

**Test.** `tests/steps/test_running_again.py`.
