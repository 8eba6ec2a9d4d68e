"""The files from which a reader takes its types. A partition that differs stops only its own queries."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Any, NamedTuple

from drumline.data.files.hive import check_types, folder_of, keys_below
from drumline.data.files.partition_choice import by_numbers
from drumline.errors import InputError
from drumline.places.storage import File


def spread_over(files: list[File], count: int) -> Iterator[File]:
    """Files from first to last, since columns drift over time; then the rest, in case some are empty."""
    files = [file for file in files if file.size]
    picks = {(len(files) - 1) * step // max(count - 1, 1) for step in range(count)} if files else set()
    yield from (files[index] for index in sorted(picks))
    yield from (file for index, file in enumerate(files) if index not in picks)


class PinCheck(NamedTuple):
    """What the reader would have refused at once, had it known that a query wants these files."""

    set_aside: Mapping[File, str]
    surveyed: Sequence[str]  # Empty if those were all the folders.
    roots: set[str] | None
    guessed: Mapping[str, Any]
    keys: set[str]

    def __call__(self, files: list[File]) -> None:
        for file in files if self.set_aside else ():
            if complaint := self.set_aside.get(File(*file[:3])):
                raise InputError(complaint)
        if self.surveyed:
            folders = sorted({folder_of(file.path) for file in files})
            check_types(folders, self.surveyed, self.guessed)
            for key in keys_below(folders, self.roots).keys() - self.keys:
                raise InputError(
                    f"Some partitions have the key {key!r}, and those that were looked at first do not. "
                    "Read them apart, or pass hive_partitioning=False."
                )


def agreeing(
    files: list[File], count: int, find: Callable[[list[File]], object], set_aside: dict[File, str]
) -> list[File]:
    """The newest sample that agrees with any other, and those others. The rest go into `set_aside`."""

    def complaint(*some: File) -> str:
        try:
            find(sorted(set(some)))
        except InputError as error:
            return str(error)
        return ""

    last_of = {
        folder_of(file.path): file for file in sorted(files, key=lambda f: by_numbers(f.path)) if file.size
    }
    taken = {*islice(spread_over(files, count), count), *list(last_of.values())[-2:]}
    own = {file: complaint(file) for file in sorted(taken, key=lambda f: by_numbers(f.path), reverse=True)}
    sound, best = [file for file in own if not own[file]], dict[File, str]()
    for newest in sound:
        found = {file: "" if file == newest else complaint(newest, file) for file in sound}
        best = best or found
        if sum(not each for each in found.values()) > 1:
            best = found
            break
    set_aside |= {File(*file[:3]): each for file, each in (own | best).items() if each}
    return sorted(file for file in best if not best[file])
