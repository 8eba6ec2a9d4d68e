"""An exception ends the run, unless a member was lost: then it may be a library's way of saying so."""

import os
import socket

import pytest

import drumline as dl


def with_own_connection(on_rank_1):
    """Rank 0 raises as soon as its connection to rank 1 closes, as a library would."""

    def fit(gang):
        listener = socket.create_server(("127.0.0.1", 0))
        address = gang.broadcast(listener.getsockname())
        if gang.rank:
            on_rank_1(gang, socket.create_connection(address))
        elif not listener.accept()[0].recv(1):
            raise ValueError("any text")
        gang.barrier()

    return fit


def test_an_error_that_comes_of_a_lost_member_restarts_the_gang(connected):
    def on_rank_1(gang, sock):
        if gang.generation < 5:
            os._exit(1)
        sock.sendall(b".")

    assert dl.train(with_own_connection(on_rank_1), workers=2).generations == 6


def test_the_same_error_ends_the_run_if_every_member_lives(connected):
    with pytest.raises(dl.TaskError, match="any text"):
        dl.train(with_own_connection(lambda gang, sock: sock.close()), workers=2, max_restarts=0)
