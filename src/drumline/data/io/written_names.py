"""The names of the files that `write_parquet` leaves. Each ends with its write's attempt and tag."""

import re
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

STAGING = ".drumline-staging-"
MARK_DIGITS = _TAG_DIGITS = 16  # Any marks come before a tag. Before 0.5.0, tags were shorter.
_MARKER = re.compile(r"/unfinished-write-(\d+)-(\w+)\.parquet$")
_PART = re.compile(r"/part-\d+-(\d+)(?:-(\d+))?-([0-9a-f]+)\.parquet$")


class WriteId(NamedTuple):
    """No two writes have the same, so no name is ever used twice."""

    tag: str
    attempt: int

    @property
    def staging(self) -> str:
        return f"{STAGING}{self.tag}-{self.attempt}"

    @property
    def marker(self) -> str:
        return f"unfinished-write-{self.attempt}-{self.tag}.parquet"

    def part(self, index: int, parts: int) -> str:
        return f"part-{index:0{max(len(str(parts)), 5)}}-{self.attempt}-{parts}-{self.tag}.parquet"


def marked_by(path: str) -> WriteId | None:
    """The write whose marker this is."""
    return WriteId(found[2], int(found[1])) if (found := _MARKER.search(path)) else None


def is_part(path: str) -> bool:
    return _PART.search(path) is not None


def tag_in(path: str) -> str:
    return path.removesuffix(".parquet").rpartition("-")[2][-_TAG_DIGITS:]


def marks_in(path: str) -> str:
    found = _PART.search(path)
    return found[3][:-_TAG_DIGITS] if found and len(found[3]) % MARK_DIGITS == 0 else ""


def writes_among(paths: Iterable[str]) -> dict[WriteId, int]:
    """How many of each write's files are missing from these. Before 0.5.0, names had no count."""
    counts = Counter(found.groups() for found in map(_PART.search, paths) if found)
    return {
        WriteId(tag, int(attempt)): int(parts or count) - count
        for (attempt, parts, tag), count in counts.items()
    }


def incomplete_writes(paths: Iterable[str]) -> dict[WriteId, int]:
    return {write: missing for write, missing in writes_among(paths).items() if missing}
