"""How one controller process is set up."""

from msgspec import Struct

from drumline.control.records.interface import ControllerPeer


class ControllerConfig(Struct):
    id: str
    dir: str
    address: str  # Advertised, and fixed across restarts.
    host: str = "127.0.0.1"  # To listen on.
    peers: list[ControllerPeer] = []  # Empty for a lone controller on SQLite.
    lifeline_fd: int | None = None
    log_file: str | None = None  # Where its standard error goes, if it is to keep that file short.
    backup: str | None = None  # An absolute path, or an S3 URL. None keeps the records' one, and "" drops it.
