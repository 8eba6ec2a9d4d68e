"""The agent's process: `python -m drumline.backup CONFIG`, with its controller's settings as JSON."""

import os
import sys

import msgspec
import uvloop

from drumline.backup.agent import Agent
from drumline.control.config import ControllerConfig
from drumline.system.daemons import call_on_stop, start_logging
from drumline.system.linux import name_process


async def serve(config: ControllerConfig) -> None:
    # Its input ends with the controller. It leaves at once, since a thread may hang on a lost mount.
    call_on_stop(lambda: os._exit(0), sys.stdin.fileno())
    await Agent(config, os.environ["DRUMLINE_TOKEN"].encode()).run()


settings = msgspec.json.decode(sys.argv[1], type=ControllerConfig)
start_logging(f"{settings.id} backup")
name_process("backup")
uvloop.run(serve(settings))
