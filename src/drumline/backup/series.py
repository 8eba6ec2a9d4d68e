"""The order of each series' keys, as docs/internals/formats-backup.md gives it. Every method blocks."""

import re
from collections import Counter, defaultdict
from collections.abc import Container
from typing import NamedTuple

from drumline.backup.places import Place
from drumline.system import encryption

_ENTRY = re.compile(r"series/([0-9a-f]{24})/(\d+)-([0-9a-f]{24})")
UNKNOWN_NAME = "KEY"  # Only the name is lost if a file is damaged. The key can still be given.


class _Entry(NamedTuple):
    series: str
    number: int
    key: str

    @property
    def path(self) -> str:
        return f"series/{self.series}/{self.number}-{self.key}"


class SeriesFiles:
    """A key's entry is written before its job does anything, and counts until the key is closed."""

    def __init__(self, place: Place, secret: bytes) -> None:
        self._place, self._secret = place, secret
        self._names: dict[str, str] = {}  # By path.

    def listing(self) -> dict[str, dict[str, str]]:
        """Each series' keys with their names, the oldest first."""
        found: dict[str, dict[str, str]] = defaultdict(dict)
        for entry in self._entries("series"):
            found[entry.series].setdefault(entry.key, self._name_in(entry.path))
        return found

    def arrange(
        self, series: str, known: dict[str, str], own: dict[str, str], closed: Container[str]
    ) -> dict[str, str]:
        """Puts the known keys first and a new one last, and returns all open ones in their order."""
        found, folder = self._entries(f"series/{series}"), f"series/{series}"
        kept = [entry for entry in found if entry.key not in closed]
        there = {entry.key: self._name_in(entry.path) for entry in kept}
        wanted = {key: name for key, name in (known | there | known | own).items() if key not in closed}
        if list(wanted)[: len(kept)] != [entry.key for entry in kept]:
            kept = []
        added = [self._add(series, key, wanted[key]) for key in list(wanted)[len(kept) :]]
        for entry in reversed(found):  # From the last, so that the order is never worse than it was.
            if entry not in kept:
                self._place.delete(entry.path)
        entries = self._entries(folder) if added else kept
        # Another cluster has taken the same place meanwhile, and may be running its key already.
        for entry in (each for each in added[-1:] if each.key in own.keys() - known.keys()):
            while Counter(each.number for each in entries)[entry.number] > 1:
                old, entry = entry, self._add(series, entry.key, own[entry.key])
                self._place.delete(old.path)
                entries = self._entries(folder)
        return {each.key: self._name_in(each.path) for each in entries if each.key not in closed}

    def _add(self, series: str, key: str, name: str) -> _Entry:
        last = max((each.number for each in self._entries(f"series/{series}")), default=0)
        entry = _Entry(series, last + 1, key)
        self._place.write(entry.path, encryption.seal(name.encode(), self._secret, entry.path))
        return entry

    def _name_in(self, path: str) -> str:
        if path not in self._names:
            try:
                name = encryption.unseal(self._place.read(path), [self._secret], path)
            except FileNotFoundError:
                name = None
            if name is None:
                return UNKNOWN_NAME
            self._names[path] = name.decode()
        return self._names[path]

    def _entries(self, folder: str) -> list[_Entry]:
        matches = (_ENTRY.fullmatch(f"{folder}/{name}") for name in self._place.sizes(folder))
        return sorted(_Entry(each[1], int(each[2]), each[3]) for each in matches if each)
