"""A reset restarts a gang, and by default spends none of its restarts."""

import contextlib
import os
import socket

import psutil
import pytest

import drumline as dl
from drumline.protocol.control_messages import NODE_RETURN_S
from drumline.protocol.node_messages import RESET_EXIT_CODE
from drumline.training.failures import GenerationLostError, Restarts


@pytest.mark.parametrize("workers", [1, 3])
def test_a_reset_spends_none_of_a_gangs_default_restarts(connected, workers, monkeypatch):
    monkeypatch.setattr("drumline.training.failures.DEFAULT_RESTARTS", 0)

    def fit(gang):
        if gang.generation < 3 and gang.rank == 0:
            for each in psutil.Process().net_connections("all"):
                with contextlib.suppress(OSError), socket.socket(fileno=os.dup(each.fd)) as link:
                    link.shutdown(socket.SHUT_RDWR)
        gang.barrier()
        return gang.generation

    assert dl.train(fit, workers=workers).values == [3] * workers
    with pytest.raises(dl.GangFailedError, match="max_restarts=0"):
        dl.train(fit, workers=workers, max_restarts=0)


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("how", ["exec", "closed", "reused"])
def test_a_member_that_ends_its_own_connections_has_crashed(connected, how, workers):
    def fit(gang):
        if gang.generation < 3 and gang.rank == 0:
            if how == "exec":
                os.execvp("sleep", ["sleep", "600"])
            os.closerange(3, 1024)
            if how == "reused":
                pairs = [socket.socketpair() for _ in range(32)]
                for _, other in pairs:
                    other.shutdown(socket.SHUT_RDWR)
        gang.barrier()

    try:
        dl.train(fit, workers=workers, max_restarts=0)
    except dl.GangFailedError as error:
        assert how != "exec" or "replaced itself with another program" in str(error)
    else:
        raise AssertionError("it was restarted")


def test_a_task_that_exits_with_the_code_of_a_reset_has_crashed(connected):
    with pytest.raises(dl.WorkerCrashedError, match=f"code {RESET_EXIT_CODE}"):
        dl.get(dl.remote(lambda: os._exit(RESET_EXIT_CODE)).remote())


def test_resets_count_once_they_have_long_kept_a_gang_from_saving():
    restarts, reset = Restarts(0, forgives_resets=True), GenerationLostError("a reset", is_reset=True)
    restarts.on_lost(reset, 0)
    restarts.on_saved()
    for now in 1000, 1001, 1000 + NODE_RETURN_S:
        restarts.on_lost(reset, now)
    with pytest.raises(dl.GangFailedError, match="a reset"):
        restarts.on_lost(reset, 1001 + NODE_RETURN_S)
