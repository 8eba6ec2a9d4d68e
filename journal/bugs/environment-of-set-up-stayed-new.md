# An environment variable that set-up assigned stayed new

**How it showed.** `os.environ["RUN"] = uuid4().hex` gave a run two ids. A pipe's descriptor came back as its first number.

**Cause.** No variable leads to the environment, and only regular files' descriptors were known.

**Fix.** What the user's own code assigns is a value of set-up. What a library assigns stays that library's, since it may be a port. Every descriptor that set-up opens counts.

**Tests.** `tests/training/test_what_stays_new.py`.
