# `--include` took hidden folders along

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** `--include conf` sent `conf/.aws/credentials`, which then lay plain on a node.

**Cause.** An included folder was sent whole.

**Fix.** A hidden subfolder goes only if it is named too, and `submit` says which stayed. It now says so for a cache or an environment too, which had stayed without a word.

**Test.** The test of `--include` in `tests/cli/test_jobs.py`.
