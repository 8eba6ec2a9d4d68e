"""An open bug: a node counts as away until it has checked all of its checkpoints."""

from tests.runtime.test_variables import open_bug
from tests.support.waiting import wait_for

SLOW_SCAN = """
import os, time
if os.path.exists({slow!r}):
    from drumline.storage import artifact_files

    def scan(*arguments, scan=artifact_files.scan):
        open({slow!r} + " scan", "w").close()
        while os.path.exists({slow!r}):
            time.sleep(0.05)
        return scan(*arguments)

    artifact_files.scan = scan
"""


@open_bug("it registers only with the list of its intact copies")
def test_a_node_that_is_checking_its_checkpoints_has_returned(make_cluster):
    cluster = make_cluster(up=False)
    hook = cluster.write(SLOW_SCAN.format(slow=str(slow := cluster.work / "slow")), "hook/sitecustomize.py")
    cluster.env |= {"PYTHONPATH": str(hook.parent)}
    cluster.up(nodes=2, slots=1).kill("n0")
    cluster.wait_for_node("n0", "dead")
    slow.touch()
    starting = cluster.start_cli("up")
    try:
        wait_for((cluster.work / "slow scan").exists, "the check to begin")
        cluster.wait_for_status(lambda now: all(e["state"] != "dead" for e in now["nodes"]), timeout=10)
    finally:
        slow.unlink()
        starting.wait()
