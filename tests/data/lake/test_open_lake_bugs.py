"""An open bug: a restarted program that only reads a table is taken for its writer."""

import polars as pl
import pytest

from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE
from tests.training.test_rerun_gaps import open_bug

READER = """
dl.read_delta(top / "t").count(), (top / "read").touch()
while not (top / "appended").exists():
    time.sleep(0.02)
os.system("true"), lose_machine()
"""


@open_bug("the child might repeat a commit of the first attempt")
def test_a_reader_may_start_a_child_after_another_programs_append(cluster):
    pytest.importorskip("deltalake")
    (rows := pl.DataFrame({"n": [1]})).write_delta(cluster.work / "t")
    job = cluster.start_cli("submit", cluster.write(PRELUDE + READER), "--", cluster.work)
    wait_for((cluster.work / "read").exists)
    rows.write_delta(cluster.work / "t", mode="append"), (cluster.work / "appended").touch()
    assert not job.wait(check=False).returncode, job.output
