"""The command that serves the dashboard."""

import asyncio
import contextlib
import socket
import ssl
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

from typer import Option

from drumline.cli.common import Dir, connected, endpoint_of
from drumline.cli.follow import read_tail
from drumline.launch.discovery import Endpoint
from drumline.launch.folder import ClusterFolder
from drumline.rpc.handshake import encrypts
from drumline.rpc.sockets import LOOPBACK, own_host_towards


def dashboard(
    port: Annotated[int, Option(min=0, max=65535, help="0 picks a free one.")] = 8642,
    host: Annotated[
        str, Option(help="The address to listen on. Beyond loopback it speaks HTTPS.")
    ] = LOOPBACK,
    dir: Dir = None,
) -> None:
    """Serve a live web page of the cluster, and Prometheus metrics at /metrics."""
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(_serve(dir, host, port))


async def _serve(dir: Path | None, host: str, port: int) -> None:
    # Loaded here, so that the other commands start quickly.
    from aiohttp import web

    from drumline.dashboard.server import make_app, viewing_token

    endpoint = endpoint_of(dir)
    ips = [str(found[4][0]) for found in socket.getaddrinfo(host or None, port, flags=socket.AI_PASSIVE)]
    is_encrypted = any(encrypts(endpoint.token.encode(), ip) for ip in ips)
    tls = _tls_for(host, endpoint, dir) if is_encrypted else None
    async with connected(dir, keeps_to_cluster=False) as client:
        app = make_app(endpoint.token, client.ask, partial(read_tail, client))
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=1)
        await runner.setup()
        try:
            await web.TCPSite(runner, host, port, ssl_context=tls).start()
            site = f"{'https' if tls else 'http'}://{host}:{runner.addresses[0][1]}"
            print(f"{site}/?token={viewing_token(endpoint.token)}", flush=True)
            await asyncio.Event().wait()
        finally:
            await runner.cleanup()


def _tls_for(host: str, endpoint: Endpoint, dir: Path | None) -> ssl.SSLContext:
    from drumline.rpc.certificates import write_credentials

    names = [host, socket.gethostname(), LOOPBACK]
    with contextlib.suppress(OSError):
        names.append(own_host_towards(endpoint.addresses[0]))
    files = write_credentials(ClusterFolder(dir).path / "dashboard", endpoint.token, names, "dashboard")
    print(f"Its certificate is signed by {files.authority}", file=sys.stderr)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_cert_chain(files.certificate, files.key)
    return context
