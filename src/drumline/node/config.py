"""What a node is started with. The token is not here: it comes in $DRUMLINE_TOKEN."""

from msgspec import Struct

from drumline.rpc.sockets import LOOPBACK


class NodeConfig(Struct, frozen=True):
    id: str
    dir: str
    controllers: list[str]
    slots: int
    store_capacity: int
    host: str = LOOPBACK  # To bind.
    advertise: str | None = None  # How others reach `host`, if not by that name.
    port: int = 0
    lifeline_fd: int | None = None  # A pipe's read end. The node ends when the pipe closes.
    log_file: str | None = None  # Where its standard error goes, if it is to keep that file short.
    memory_limit: int | None = None  # For its store and all its processes.
    zone: str = ""
    is_stable: bool = False
    obeys_sigterm: bool = True  # If not, it goes on serving checkpoints, and its programs start again.
