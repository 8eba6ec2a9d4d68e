"""One node that cannot start workers costs only its slots, though it has the most."""

import subprocess
import sys

import pytest

HOOK = """
import sys, time

if "drumline.node.warm_parent" in sys.orig_argv:
    {fault}
elif "drumline.node.warden" not in sys.orig_argv:
    from drumline.node import forker

    forker.STILL_LOOKS = 2
"""
PROGRAM = """
import drumline as dl

class Model:
    def step(self):
        pass

dl.connect()
"""
WORK = {
    "task": "dl.get(dl.remote(lambda: 1).remote())",
    "actor": "dl.get(dl.remote(slots=1)(Model).remote().step.remote())",
    "gang": "dl.train(lambda gang: gang.barrier(), workers=2)",
}


@pytest.mark.parametrize(
    ("work", "fault"), [*((each, "raise SystemExit") for each in WORK), ("task", "time.sleep(3600)")]
)
def test_work_goes_to_the_other_nodes(make_cluster, tmp_path, work, fault):
    cluster = make_cluster(nodes=2, slots=1)
    hook = cluster.write(HOOK.format(fault=fault), "hook/sitecustomize.py")
    options = (
        "--id=x",
        "--slots=4",
        "--memory=64MB",
        f"--controllers={cluster.address}",
        f"--dir={tmp_path}/x",
    )
    environment = cluster.env | {"DRUMLINE_TOKEN": cluster.token, "PYTHONPATH": str(hook.parent)}
    command = [sys.executable, "-m", "drumline", "node", *options]
    with subprocess.Popen(command, env=environment, start_new_session=True) as node:
        try:
            cluster.wait_for_status(lambda status: len(status["nodes"]) == 3)
            cluster.run(PROGRAM + WORK[work])
            [trouble] = [each["trouble"] for each in cluster.status()["nodes"] if each["id"] == "x"]
            assert work == "gang" or "its workers do not start" in trouble
        finally:
            node.terminate()


def test_a_preloaded_library_may_wait_for_longer_than_a_start_may_stand_still(make_cluster):
    cluster = make_cluster(up=False)
    cluster.write("import subprocess; subprocess.run(['sleep', '6'])", "hook/compiles.py")
    cluster.env["PYTHONPATH"] = str(cluster.write(HOOK.format(fault="pass"), "hook/sitecustomize.py").parent)
    work = "dl.get(dl.remote(preload=['compiles'])(Model).remote().step.remote())"
    cluster.up(nodes=1, slots=1).run(PROGRAM + work)
