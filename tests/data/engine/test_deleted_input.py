"""Input is deleted under a run, whose program is then lost."""

from tests.data.engine.test_backfills import arrive
from tests.data.engine.test_stopped_programs import run

PROGRAM = """
import contextlib, threading

def lose_once_saved():
    while True:
        with contextlib.suppress(dl.Error):
            if dl.load_checkpoint(HERE.name).step:
                (HERE / "in/b.parquet").unlink()
                os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.05)

def count(gang):
    gang.track(rows=(rows := np.zeros(1)))
    for epoch in gang.epochs(10**6):
        for batch in epoch.batches(1):
            rows += 1
            time.sleep(0.01)

if is_first("lost"):
    threading.Thread(target=lose_once_saved, daemon=True).start()
dl.train(count, read("in"), workers=1, name=HERE.name, checkpoint_every=1)
"""


def test_a_run_with_a_checkpoint_does_not_go_on_without_the_deleted_rows(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1, 2, 3], b=[4, 5])
    job = run(shared_cluster, tmp_path, PROGRAM, "loss", "")
    assert job.returncode == 1 and "ResumeError" in job.output, job.output
