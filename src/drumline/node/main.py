"""The node's process, from start to exit."""

import asyncio
import logging
import os
import threading
from functools import cache
from pathlib import Path
from typing import NoReturn

import msgspec
import uvloop

from drumline.errors import Error
from drumline.node import disk
from drumline.node.config import NodeConfig
from drumline.node.daemon import NodeDaemon
from drumline.node.folder import NodeFolder
from drumline.protocol.neighbours import mark_as_node
from drumline.system import linux
from drumline.system.daemons import allow_many_files, call_on_stop, start_logging, tend_log

log = logging.getLogger(__name__)

DRAIN_S = 25.0  # With the shutdown, this fits in the 30 s that container runtimes usually give.
SHUTDOWN_S = 3.0


@cache
def read_versions() -> dict[str, str]:
    """In a short-lived child, because reading package metadata would cost the node 3 MB for good."""
    ours, theirs = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            from drumline.protocol.versions import installed_versions

            os.write(theirs, msgspec.json.encode(installed_versions()))
        except Exception:
            log.exception("cannot read the installed versions")
        finally:
            os._exit(0)
    os.close(theirs)
    with open(ours, "rb") as pipe:
        answer = pipe.read()
    os.waitpid(pid, 0)
    if not answer:
        raise Error("its libraries are not all installed")
    return msgspec.json.decode(answer, type=dict[str, str])


async def _serve(config: NodeConfig, key: bytes, versions: dict[str, str]) -> None:
    stopping, at_once = asyncio.Event(), asyncio.Event()

    def stop(may_drain: bool = False) -> None:
        if stopping.is_set() or not may_drain:
            at_once.set()
        stopping.set()

    call_on_stop(
        stop,
        config.lifeline_fd,
        on_sigterm=lambda: stop(may_drain=True) if config.obeys_sigterm else node.note_warning(),
    )
    tend_log(config.log_file)
    folder = NodeFolder(Path(config.dir).resolve())
    mark_as_node(folder.path)
    node = NodeDaemon(config, folder, key, versions, stopping)
    running = asyncio.create_task(node.run())
    running.add_done_callback(lambda _: stop())
    await stopping.wait()
    threading.Timer(DRAIN_S + SHUTDOWN_S, os._exit, [0]).start()  # Clearing a folder that hangs never ends.
    if not at_once.is_set():
        either = asyncio.create_task(node.drain()), asyncio.create_task(at_once.wait())
        await asyncio.wait(either, timeout=DRAIN_S, return_when=asyncio.FIRST_COMPLETED)
    if running.cancel():
        await asyncio.wait([running, disk.off_loop(folder.note_stopping)], timeout=SHUTDOWN_S)
    else:
        running.result()


def run(config: NodeConfig) -> NoReturn:
    """Be a node until SIGTERM, SIGINT or the lifeline's end. The whole process group ends with it."""
    start_logging(config.id)
    linux.name_process("node")
    linux.end_group_with_this_process()
    allow_many_files()
    os.environ.setdefault("UV_THREADPOOL_SIZE", "1")  # It only resolves names.
    os.environ.pop("DRUMLINE_NOTIFY", None)  # `submit`'s secret, which every job would inherit.
    try:
        if not (token := os.environ.get("DRUMLINE_TOKEN")):
            raise Error("set $DRUMLINE_TOKEN to the cluster's token")
        linux.check_kernel()
        versions = read_versions()
        uvloop.new_event_loop().run_until_complete(_serve(config, token.encode(), versions))
    except (Error, OSError) as error:
        log.error("the node cannot run: %s", error)
        logging.shutdown()
        os._exit(1)
    logging.shutdown()
    os._exit(0)  # Without waiting for a thread that is stuck on the disk.
