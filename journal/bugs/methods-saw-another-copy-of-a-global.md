# Methods saw another copy of a global

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A method of a step's result appended a complaint to the script's list. The step found the list empty, and published.

**Cause.** Each class was loaded with globals of its own, and each result filled its class again.

**Fix.** A process has one copy of the script's variables and classes, and a value never overwrites them. See [one script in each process](../one-script.md).

**Test.** `tests/steps/test_settings.py`.
