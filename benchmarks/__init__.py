"""Run one from the repository's root, as `python -m benchmarks.jobs.nightly`. See README.md."""
