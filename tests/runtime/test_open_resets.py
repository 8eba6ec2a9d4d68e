"""Open bugs: a reset, or a gang's start, costs more than time."""

from tests.runtime.test_variables import open_bug


@open_bug("a member's connections are not made again, and each restart counts")
def test_a_reset_spends_none_of_a_gangs_restarts(shared_cluster):
    program = """
    import contextlib, os, socket, psutil, drumline as dl
    def fit(gang):
        if gang.generation == 0:
            for each in psutil.Process().net_connections("all"):
                with contextlib.suppress(OSError), socket.socket(fileno=os.dup(each.fd)) as link:
                    link.shutdown(socket.SHUT_RDWR)
        return 2
    try:
        print(*dl.train(fit, workers=1, max_restarts=0).values)
    except dl.GangFailedError as error:
        print(error)
    """
    assert shared_cluster.run(program).stdout == "2\n"


@open_bug("a gang takes its slots on time, whatever runs there")
def test_a_gang_of_equal_priority_waits_for_a_task_without_retries(make_cluster, tmp_path):
    program = f"""
    import pathlib, time, drumline as dl
    began = pathlib.Path("{tmp_path}/began")
    ref = dl.remote(lambda: began.touch() or time.sleep(120) or 2).options(max_retries=0).remote()
    while not began.exists():
        time.sleep(0.01)
    dl.train(lambda gang: None, workers=1)
    try:
        print(dl.get(ref))
    except dl.WorkerCrashedError as error:
        print(error)
    """
    assert make_cluster(nodes=1, slots=1).run(program).stdout == "2\n"
