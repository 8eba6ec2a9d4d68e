import asyncio
from types import SimpleNamespace

from drumline.cli.follow import _read_ended
from drumline.protocol.node_messages import LogChunk, ReadLog
from drumline.protocol.types import Caller


def test_a_long_log_does_not_begin_with_an_older_fragment_of_the_controllers():
    async def of_controller(request):
        return LogChunk(10, b"fragment") if request.offset <= 10 else LogChunk(request.offset, b"")

    async def of_node(*_):
        return LogChunk(100, b"newest part")

    client = SimpleNamespace(ask=of_controller, nodes=SimpleNamespace(ask=of_node))
    assert asyncio.run(_read_ended(client, "", ReadLog(Caller("j1", 0), 0))) == LogChunk(100, b"newest part")
