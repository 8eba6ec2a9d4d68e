"""An open bug: a gang takes a reset of a member's connection for a crash."""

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
