import os

from tests.support.cluster import Cluster


def test_the_demo_runs_from_a_folder_that_its_user_may_not_enter(tmp_path):
    as_a_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    locked_in = ["sh", "-c", 'chmod 0 . && exec "$@"', "sh", *as_a_user]
    shell = Cluster(tmp_path)
    try:
        demo = shell.start_cli("demo", "--gb", 0.1, "--epochs", 1, prefix=locked_in).wait(300)
    finally:
        shell.work.chmod(0o700)
        shell.close()
    assert "Cleaned up" in demo.stdout
