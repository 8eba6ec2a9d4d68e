# A step saved files that no step found

**Found by** an independent check (a model) of what the manual admits.

**How it showed.** No node had the folder of the `submit`. One step wrote three files, the next added them up to 0, and the job exited with 0.

**Cause.** Each step then runs in a fresh copy of the program's folder.

**Fix.** A step, or a program with steps, fails if it has saved a file in its copy, and names the file.

**Test.** `tests/steps/test_folders.py`.
