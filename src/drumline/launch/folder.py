"""A cluster's folder on this host: its token, its shape, and where each process keeps its files."""

import contextlib
import fcntl
import os
import re
import secrets
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from drumline.launch.failures import LaunchError
from drumline.system.durable import Versioned, make_folder, replace_file
from drumline.system.encryption import KEPT_TOKEN_VARIABLE, RECOVERY_KEY, RETIRED, old_tokens, tokens_in

FORMAT_VERSION = 1
DEFAULT_DIR = "~/.drumline"


class Shape(Struct, frozen=True):
    controllers: list[str]  # Their addresses, which nodes and programs keep across restarts.
    nodes: int
    slots: int
    store_capacity: int
    version: int = FORMAT_VERSION
    backup: str | None = None
    zones: int = 1
    stable: int = 0  # How many of the first nodes are.

    @property
    def controller_ids(self) -> list[str]:
        return [f"c{index}" for index in range(len(self.controllers))]

    @property
    def node_ids(self) -> list[str]:
        return [f"n{index}" for index in range(self.nodes)]

    def zone_of(self, node: str) -> str:
        return f"z{int(node[1:]) % self.zones}" if self.zones > 1 else ""


class ClusterFolder:
    def __init__(self, path: Path | str | None = None) -> None:
        self.path = Path(path or os.environ.get("DRUMLINE_DIR") or DEFAULT_DIR).expanduser().absolute()
        self.token_file = self.path / "token"
        self.old_tokens_file = self.path / "old-tokens"  # One on each line, newest first.
        self.shape_file = self.path / "cluster.json"
        self.address_file = self.path / "address"  # In place of the shape, on one host of many.
        self.stopped_marker = self.path / "stopped"  # Tells `drumline down` from a crash.
        self.synced_marker = self.path / "synced"  # The backup was confirmed, and nothing has run since.

    def disk(self, id: str) -> Path:
        return self.path / ("controllers" if id.startswith("c") else "nodes") / id

    def log_file(self, id: str) -> Path:
        return self.path / "logs" / f"{id}.log"

    def config_file(self, id: str) -> Path:
        return self.path / "run" / f"{id}.json"

    def pid_file(self, id: str) -> Path:
        return self.path / "run" / f"{id}.pid"

    def checked_backup(self, place: str | None) -> str | None:
        """The value of `--backup`, as a controller takes it. An empty one gives the backup up."""
        if not place:
            return place
        if "://" in place:
            if not re.fullmatch(r"s3://[\w.-]+(/[^/?]+)*/?", place):  # Not repeated, since it may hold keys.
                raise LaunchError(
                    "--backup takes a folder, or s3://BUCKET/PREFIX with the keys in AWS_* variables"
                )
            return place.rstrip("/")
        path = Path(os.path.abspath(os.path.expanduser(place)))
        if path.resolve().is_relative_to(self.path.resolve()):
            raise LaunchError(f"a backup in {path} would be lost with the cluster's folder: put it elsewhere")
        return str(path)

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        """Make the folder if need be, and keep out any other `up` or `down`."""
        make_folder(self.path)
        (self.path / "run").mkdir(mode=0o700, exist_ok=True)
        with open(self.path / "run" / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def read_token(self) -> str:
        try:
            token = self.token_file.read_text().strip()
        except OSError as error:
            raise LaunchError(f"cannot read the token in {self.token_file}: {error.strerror}") from None
        if not token:
            raise LaunchError(f"the token in {self.token_file} is empty")
        return token

    def ensure_token(self, prefix: str = "") -> str:
        if not self.token_file.exists():
            self._make_token(prefix)
        return self.read_token()

    def old_tokens(self) -> list[bytes]:
        """The folder's, and those in the environment. They open what was sealed before a change."""
        kept = self.old_tokens_file.read_bytes() if self.old_tokens_file.exists() else b""
        return list(dict.fromkeys([*tokens_in(kept), *old_tokens()]))

    def old_token_variables(self) -> dict[str, str]:
        tokens = self.old_tokens()
        return {KEPT_TOKEN_VARIABLE: os.fsdecode(b"\n".join(tokens))} if tokens else {}

    def replace_token(self, prefix: str, given: str = "") -> None:
        """The old one is kept first, so that no kill loses it. Every recovery key goes out of use with it."""
        last = [given, self.read_token() if self.token_file.exists() else ""]
        kept = (RETIRED + each if RECOVERY_KEY.fullmatch(each) else each for each in self.old_tokens())
        if old := [*map(os.fsencode, filter(None, last)), *kept]:
            self._write_old_tokens(old)
        self._make_token(prefix)

    def _make_token(self, prefix: str) -> None:
        replace_file(self.token_file, f"{prefix}{secrets.token_hex(32)}\n".encode())

    def keep_old_tokens(self, tokens: list[bytes]) -> None:
        self._write_old_tokens([*tokens, *self.old_tokens()])

    def _write_old_tokens(self, tokens: list[bytes]) -> None:
        replace_file(self.old_tokens_file, b"".join(line + b"\n" for line in dict.fromkeys(tokens)))

    def read_shape(self) -> Shape | None:
        if not self.shape_file.exists():
            return None
        data = self.shape_file.read_bytes()
        try:
            if (version := msgspec.json.decode(data, type=Versioned).version) != FORMAT_VERSION:
                raise LaunchError(
                    f"{self.shape_file} has format {version}, and this Drumline reads {FORMAT_VERSION}"
                )
            return msgspec.json.decode(data, type=Shape)
        except msgspec.DecodeError as error:
            raise LaunchError(f"{self.shape_file} is damaged: {error}") from None

    def write_shape(self, shape: Shape) -> None:
        replace_file(self.shape_file, msgspec.json.format(msgspec.json.encode(shape)) + b"\n")
