"""The controller's process: `python -m drumline.control CONFIG.json`."""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import uvloop

from drumline.control.config import ControllerConfig
from drumline.control.records import open_records
from drumline.control.server import ControllerServer
from drumline.errors import Error
from drumline.protocol.backup_messages import SyncBackup
from drumline.protocol.control_messages import NotLeaderError
from drumline.protocol.leader_link import LeaderLink
from drumline.rpc.auth import Gate, WrongKeyError
from drumline.rpc.connection import serve
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.retry import every
from drumline.rpc.sockets import split_address
from drumline.system.daemons import allow_many_files, call_on_stop, start_logging, tend_log
from drumline.system.linux import name_process

log = logging.getLogger("drumline.control")

AGENT_CHECK_S = 1.0
SYNC_S = 25.0  # Container runtimes usually give 30 s.


def run(config: ControllerConfig) -> None:
    """Serve until SIGTERM, SIGINT or the end of the lifeline. The token comes from $DRUMLINE_TOKEN."""
    start_logging(config.id)
    name_process("controller")
    allow_many_files()
    try:
        uvloop.run(_serve(config, os.environ["DRUMLINE_TOKEN"]))
    except (Error, OSError) as error:
        log.error("%s", error)
        raise SystemExit(1) from None
    finally:
        if os.getpgrp() == os.getpid():  # Its etcd member must not outlive it.
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            os.killpg(0, signal.SIGTERM)


async def _serve(config: ControllerConfig, token: str) -> None:
    has_backup, is_stopping = asyncio.Event(), asyncio.Event()
    work = asyncio.create_task(_control(config, token, has_backup))
    sync = asyncio.create_task(_sync_when(is_stopping, config, token))
    sync.add_done_callback(lambda _: work.cancel())

    def on_sigterm() -> None:
        if is_stopping.is_set() or not has_backup.is_set():
            work.cancel()
        is_stopping.set()

    call_on_stop(work.cancel, config.lifeline_fd, on_sigterm=on_sigterm)
    tend_log(config.log_file)
    await asyncio.wait([work])
    if not work.cancelled():
        work.result()
    if sync.done():
        sync.result()


async def _sync_when(is_stopping: asyncio.Event, config: ControllerConfig, token: str) -> None:
    """The whole cluster may be stopping, so a leader first brings the backup up to date."""
    await is_stopping.wait()
    with contextlib.closing(ConnectionPool(token.encode())) as pool:
        try:
            await asyncio.wait_for(pool.call(config.address, SyncBackup(holds_saves=True)), SYNC_S)
        except (Error, TimeoutError) as error:
            if not isinstance(error, NotLeaderError):
                why = str(error) or "the backup may lack the newest checkpoints"
                raise Error(f"stopping, though {why}") from None


async def _control(config: ControllerConfig, token: str, has_backup: asyncio.Event) -> None:
    advertise, port = split_address(config.address)
    records = await open_records(config.id, config.dir, config.peers, config.host, token)
    try:
        server = ControllerServer(config, records)
        server.on_backup = has_backup.set
        serve(Gate(token.encode(), config.host, port, advertise), server.routes)
        await asyncio.gather(
            server.run(), _meet_leader(config, token), _keep_backup_agent(config, has_backup)
        )
    finally:
        await records.close()


async def _keep_backup_agent(config: ControllerConfig, has_backup: asyncio.Event) -> None:
    """It is a process of its own, so that neither a large copy nor a hung mount can hold up the leader."""
    command = sys.executable, "-P", "-m", "drumline.backup", msgspec.json.encode(config)
    while config.backup or await has_backup.wait():
        with subprocess.Popen(command, stdin=subprocess.PIPE) as agent:  # It ends when the pipe closes.
            async for _ in every(AGENT_CHECK_S):
                if agent.poll() is not None:
                    break
        log.warning("the backup agent ended with code %d, and starts again", agent.returncode)


async def _meet_leader(config: ControllerConfig, token: str) -> None:
    """Raises if it runs other code. A standby that went unnoticed would refuse every node once it led."""
    if config.peers:
        link = LeaderLink([peer.address for peer in config.peers], token.encode())
        with contextlib.closing(link), contextlib.suppress(WrongKeyError):
            await link.wait(timeout_s=None)


run(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=ControllerConfig))
