"""Which cluster a program or a command means."""

import os
import re
from pathlib import Path

from msgspec import Struct

from drumline.errors import ClusterUnavailableError
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.launch.processes import Daemon


class Endpoint(Struct, frozen=True):
    addresses: list[str]
    token: str

    @property
    def variables(self) -> dict[str, str]:
        return {"DRUMLINE_ADDRESS": ",".join(self.addresses), "DRUMLINE_TOKEN": self.token}

    def __repr__(self) -> str:
        return f"Endpoint({self.addresses})"  # Keeps the token out of tracebacks and logs.


def parse_addresses(text: str) -> list[str]:
    addresses = [address.strip() for address in text.split(",")]
    for address in addresses:
        if not (match := re.fullmatch(r"[\w.-]+:(\d{1,5})", address)) or not 0 < int(match[1]) < 2**16:
            raise LaunchError(f"cannot read the address {address!r}: write it as HOST:PORT")
    return addresses


def given_token() -> str:
    return os.environ.get("DRUMLINE_TOKEN", "").strip()


def known_tokens(folder: ClusterFolder) -> list[bytes]:
    """The environment's and the folder's, with the old ones last."""
    current = given_token(), folder.read_token() if folder.token_file.exists() else ""
    return list(dict.fromkeys([*(os.fsencode(token) for token in current if token), *folder.old_tokens()]))


def find_cluster(dir: Path | None = None) -> Endpoint | None:
    """Look in `dir`, else at $DRUMLINE_ADDRESS, else in $DRUMLINE_DIR, else in the default folder.

    Returns None if nothing names a cluster and the default one was never made or was stopped on purpose.
    """
    try:
        if dir is None and (address := os.environ.get("DRUMLINE_ADDRESS")):
            if not (token := given_token()):
                raise LaunchError("DRUMLINE_ADDRESS is set, so DRUMLINE_TOKEN must hold the cluster's token")
            return Endpoint(parse_addresses(address), token)
        folder = ClusterFolder(dir)
        if folder.address_file.exists() and not folder.shape_file.exists():
            addresses = parse_addresses(folder.address_file.read_text())
            return Endpoint(addresses, given_token() or folder.read_token())
        named = dir is not None or os.environ.get("DRUMLINE_DIR")
        if not named and (not folder.shape_file.exists() or folder.stopped_marker.exists()):
            return None
        return _endpoint_of(folder)
    except LaunchError as error:
        raise ClusterUnavailableError(str(error)) from None


def _endpoint_of(folder: ClusterFolder) -> Endpoint:
    start = f"`drumline up --dir {folder.path}`"
    if (shape := folder.read_shape()) is None:
        raise LaunchError(f"there is no cluster in {folder.path}: start one with {start}")
    if not any(Daemon.running_from(folder.pid_file(id)) for id in shape.controller_ids):
        why = "it was stopped" if folder.stopped_marker.exists() else "no controller is running"
        raise LaunchError(f"the cluster in {folder.path} is down ({why}): start it with {start}")
    is_given = given_token() and not folder.token_file.exists()
    return Endpoint(shape.controllers, given_token() if is_given else folder.read_token())
