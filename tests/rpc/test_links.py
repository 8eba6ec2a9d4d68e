"""A connection knows by its own two ends whether a link lies between them, whatever a node advertises."""

import asyncio
import socket
import subprocess

import pytest

from drumline.rpc.connection import Connection

OWN, SECOND = "10.9.0.1", "10.9.0.2"


@pytest.fixture(scope="module", autouse=True)
def _addresses(only_loopback):
    for address in OWN, SECOND:
        subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)


@pytest.mark.parametrize(
    ("host", "source", "crosses"),
    [(OWN, "", False), (SECOND, "", False), ("127.0.0.2", "", False), (OWN, SECOND, True)],
)
def test_only_another_address_lies_behind_a_link(host, source, crosses):
    async def accepted(sock):
        transport, link = await asyncio.get_running_loop().create_connection(
            lambda: Connection(None), sock=sock
        )
        assert link.crosses_link == crosses
        transport.close()

    with (
        socket.create_server((host, 0)) as server,
        socket.create_connection(server.getsockname(), source_address=(source, 0)),
    ):
        asyncio.run(accepted(server.accept()[0]))
