"""Lets writes to different partitions of a table overlap, by committing one after another.

No result rests on this. Writers that misjudge it meet as rivals, and one of them fails.
"""

import random
import time

import msgspec

from drumline.data.write import output_folder
from drumline.data.write.output_folder import Folder
from drumline.data.write.staging import OPEN, Staging

_TURN = "turn"
_LONGEST_WRITE_S = 12 * 3600  # Polars cannot read a folder that has a dead write's files.
_PATIENCES = 4  # A writer that has the turn lists the table, and may then wait for a rival itself.


class Claim(msgspec.Struct):
    """What a staging folder's file `open` holds, unless its write replaces the whole folder."""

    names: dict[str, tuple[str, ...]]  # As in `NamedPartitions`. Without keys it changes no rows.
    began: float = msgspec.field(default_factory=time.time)

    @classmethod
    def of(cls, folder: Folder) -> "Claim | None":
        return cls(dict(folder.named.names)) if folder.named else None

    def spares(self, other: Staging) -> bool:
        """Whether that write may still be running, and is for other partitions."""
        try:
            theirs = msgspec.json.decode(other.files.read(f"{other.path}/{OPEN}") or b"", type=Claim)
        except (msgspec.DecodeError, PermissionError):
            return False
        shared = self.names.keys() & theirs.names.keys()
        is_apart = any(set(self.names[key]).isdisjoint(theirs.names[key]) for key in shared)
        return time.time() - theirs.began < _LONGEST_WRITE_S and (
            is_apart or bool(self.names) != bool(theirs.names)
        )


def take_turn(folder: Folder, own: Staging) -> list[Staging]:
    """It lasts until `own` is removed. Returns those that have kept theirs for too long."""
    stalled: list[Staging] = []
    while True:
        began = time.monotonic()
        own.files.write(f"{own.path}/{_TURN}", b"")
        others = (each for each in folder.stagings() if each != own and each not in stalled)
        if not (holders := [each for each in others if {OPEN, _TURN} <= each.names()]):
            return stalled
        own.files.delete(f"{own.path}/{_TURN}")
        pause_s = random.SystemRandom().uniform(0, 0.1 + 4 * (time.monotonic() - began))
        stalled += [each for each in holders if not _gives_way(each)]
        time.sleep(pause_s)  # Or two that have both stepped back would meet again.


def _gives_way(holder: Staging) -> bool:
    last, deadline = None, 0.0
    while {OPEN, _TURN} <= (names := holder.names()):
        if names != last:
            last, deadline = names, time.monotonic() + _PATIENCES * output_folder.RIVAL_WAIT_S
        elif time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True
