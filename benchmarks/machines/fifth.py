"""The nightly job with only a fifth of its rows kept on the members' machines, as at 40 TB.

It takes the options of programs/nightly_job.py, and needs a running cluster.
"""

from benchmarks.programs import nightly_job
from benchmarks.training.row_traffic import A_FIFTH

if __name__ == "__main__":
    with A_FIFTH:
        nightly_job.main()
