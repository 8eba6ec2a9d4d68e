"""The names of the files that `write_parquet` leaves. Each has its write's attempt and tag."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from posixpath import dirname
from typing import NamedTuple

STAGING = ".drumline-staging-"
STOPPED = ".drumline-stopped-"
MARKER = "unfinished-write-"
PART = "part-"
_TAG_DIGITS = 16  # Release 0.5.0 put marks before a tag. Before that, tags were shorter.
_MARKER = re.compile(rf"/{MARKER}(\d+)-(\w+)\.parquet$")
# Release 0.5.0 added the count of the write's files, and 0.6.0 the count of those in the same folder.
_PART = re.compile(
    rf"/{PART}(?P<index>\d+)-(?P<attempt>\d+)(?:-(?P<all>\d+)(?:-(?P<here>\d+))?)?-(?P<tag>[0-9a-f]+)\.parquet$"
)


class WriteId(NamedTuple):
    """No two writes have the same, so no name is ever used twice."""

    tag: str
    attempt: int

    @property
    def staging(self) -> str:
        return f"{STAGING}{self.tag}-{self.attempt}"

    @property
    def marker(self) -> str:
        return f"{MARKER}{self.attempt}-{self.tag}.parquet"

    def part(self, index: int, parts: int, in_folder: int) -> str:
        number = f"{index:0{max(len(str(parts)), 5)}}"
        return f"{PART}{number}-{self.attempt}-{parts}-{in_folder}-{self.tag}.parquet"


def marked_by(path: str) -> WriteId | None:
    """The write whose marker this is."""
    return WriteId(found[2], int(found[1])) if (found := _MARKER.search(path)) else None


def written_by(path: str) -> WriteId | None:
    """The write whose part this is."""
    return WriteId(found["tag"], int(found["attempt"])) if (found := _PART.search(path)) else None


def is_part(path: str) -> bool:
    return _PART.search(path) is not None


def tag_in(path: str) -> str:
    return path.removesuffix(".parquet").rpartition("-")[2][-_TAG_DIGITS:]


def writes_among(paths: Iterable[str]) -> dict[WriteId, int]:
    """How many of each write's files are missing from these."""
    groups: dict[WriteId, list[re.Match[str]]] = defaultdict(list)
    for found in filter(None, map(_PART.search, paths)):
        groups[WriteId(found["tag"], int(found["attempt"]))].append(found)
    return {write: _written(files) - len(files) for write, files in groups.items()}


def _written(files: list[re.Match[str]]) -> int:
    """How many files their write made. Up to 0.4.0 it only numbered them, so the last are never missed."""
    if files[0]["all"]:
        return int(files[0]["all"])
    numbered = (int(each["index"]) + 1 for each in files if len(each["index"]) >= 5 and len(each["tag"]) == 8)
    return max([len(files), *numbered])


def incomplete_writes(paths: Iterable[str]) -> dict[WriteId, int]:
    return {write: missing for write, missing in writes_among(paths).items() if missing}


def is_old_part(path: str) -> bool:
    """Of a write up to 0.5.0, whose names do not say how many files belong in each folder."""
    return (found := _PART.search(path)) is not None and not found["here"]


def counted_as_a_whole(paths: Iterable[str]) -> Iterable[WriteId]:
    """Those writes that lack files."""
    return incomplete_writes(filter(is_old_part, paths))


def shortfalls(paths: Iterable[str], has_keys: Callable[[str], bool]) -> Iterator[str]:
    """Says of each folder that lacks some of a write's files how many."""
    groups: dict[tuple[str, str], list[re.Match[str]]] = defaultdict(list)
    for found in filter(None, map(_PART.search, paths)):
        groups[dirname(found.string), found["tag"]].append(found)
    for (folder, _), files in sorted(groups.items()):
        first = files[0]
        is_short = len(files) < (wanted := int(first["here"] or _written(files)))
        if is_short and (first["here"] or not has_keys(first.string)):
            yield f"{folder} has {len(files):,} of the {wanted:,} files that write_parquet put there"
