"""The command that serves the dashboard."""

import asyncio
import contextlib
from pathlib import Path
from typing import Annotated

from typer import Option

from drumline.cli.common import Dir, connected, endpoint_of
from drumline.wire.sockets import LOOPBACK


def dashboard(
    port: Annotated[int, Option(min=0, max=65535, help="0 picks a free one.")] = 8642,
    host: Annotated[str, Option(help="The address to listen on.")] = LOOPBACK,
    dir: Dir = None,
) -> None:
    """Serve a live web page of the cluster, and Prometheus metrics at /metrics."""
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(_serve(dir, host, port))


async def _serve(dir: Path | None, host: str, port: int) -> None:
    # Loaded here, so that the other commands start quickly.
    from aiohttp import web

    from drumline.dashboard.server import make_app, viewing_token

    token = endpoint_of(dir).token
    async with connected(dir) as client:
        runner = web.AppRunner(make_app(token, client.ask), access_log=None, shutdown_timeout=1)
        await runner.setup()
        try:
            await web.TCPSite(runner, host, port).start()
            print(f"http://{host}:{runner.addresses[0][1]}/?token={viewing_token(token)}", flush=True)
            await asyncio.Event().wait()
        finally:
            await runner.cleanup()
