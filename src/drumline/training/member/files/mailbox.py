"""The memory that a member shares with its supervisor. Neither ever waits for the other to use it."""

import mmap
import os
import pickle
import struct
from typing import Any, NamedTuple

from drumline.training.file_table import Place

_PLACE, _NUMBER = struct.Struct("qq?"), struct.Struct("Q")
_REFUSED_AT, _CHANGES_AT, _LENGTH_AT, HEAD_BYTES = 24, 32, 40, 4096


class Terms(NamedTuple):
    """What the supervisor needs to know of its member."""

    driver: str
    key: bytes
    run: str
    generation: int
    rank: int
    ranks: int
    most_looks: int  # That the driver hears of.
    top: str  # Names start from it. A submitted program's folder is another on each node.
    gang_folder: str  # Its last name.
    outside: str = ""  # A pattern for the paths that are not watched.
    imports: tuple[str, ...] = ()
    doubted_from: float | None = (
        None  # Lost steps of which there are no notes may have run from that time on.
    )

    def name_of(self, path: str) -> str:
        return path.removeprefix(self.top) if f"{path}/" != self.top else ""

    def path_of(self, name: str) -> str:
        return os.path.join(self.top, name)


class Mailbox:
    def __init__(self, fd: int) -> None:
        self._fd, self._head = fd, mmap.mmap(fd, HEAD_BYTES)

    def move_to(self, step: int, epoch: int, is_below: bool) -> None:
        _PLACE.pack_into(self._head, 0, step, epoch, is_below)

    @property
    def place(self) -> Place:
        step, epoch, _ = _PLACE.unpack_from(self._head)
        return step, epoch

    @property
    def is_below(self) -> bool:
        return bool(_PLACE.unpack_from(self._head)[2])

    def refuse(self) -> None:
        self._head[_REFUSED_AT] = 1

    @property
    def is_refused(self) -> bool:
        return bool(self._head[_REFUSED_AT])

    def count_change(self) -> None:
        _NUMBER.pack_into(self._head, _CHANGES_AT, self.changes + 1)

    @property
    def changes(self) -> int:
        return int(_NUMBER.unpack_from(self._head, _CHANGES_AT)[0])

    def put(self, letter: object) -> None:
        os.pwrite(self._fd, data := pickle.dumps(letter), HEAD_BYTES)
        _NUMBER.pack_into(self._head, _LENGTH_AT, len(data))

    def take(self) -> Any:
        return pickle.loads(os.pread(self._fd, _NUMBER.unpack_from(self._head, _LENGTH_AT)[0], HEAD_BYTES))
