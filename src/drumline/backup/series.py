"""The order of each series' keys, as docs/internals/formats-backup.md gives it. Every method blocks."""

import re

from drumline.backup.layout import Backup
from drumline.backup.places import Place
from drumline.protocol.job_log_messages import SeriesPlace
from drumline.system import encryption

_ENTRY = re.compile(r"(\d+)-([0-9a-f]{24})")


class SeriesFiles:
    """A key's entry is written before its job does anything, and counts until the key is closed."""

    def __init__(self, place: Place, backup: Backup, secret: bytes) -> None:
        self._place, self._backup, self._secret = place, backup, secret

    def open_keys(self, series: str) -> dict[str, str]:
        """Each one's file, oldest first."""
        entries = self._entries(series)
        finished = self._backup.finished_keys().items()
        for key in entries.keys() & {name.partition("-")[0] for name, code in finished if code is not None}:
            self._place.delete(entries.pop(key))
        return entries

    def name_in(self, path: str) -> str:
        """Only the name is lost if the file is damaged. The key can still be given."""
        return (encryption.unseal(self._place.read(path), [self._secret], path) or b"KEY").decode()

    def join(self, place: SeriesPlace, key: str) -> None:
        entries = self._entries(place.series)
        if key not in entries:
            last = max(
                (int(path.rpartition("/")[2].partition("-")[0]) for path in entries.values()), default=0
            )
            path = f"series/{place.series}/{last + 1}-{key}"
            self._place.write(path, encryption.seal(place.name.encode(), self._secret, path))

    def _entries(self, series: str) -> dict[str, str]:
        found = filter(None, map(_ENTRY.fullmatch, self._place.sizes(f"series/{series}")))
        return {e[2]: f"series/{series}/{e[0]}" for e in sorted(found, key=lambda e: (int(e[1]), e[2]))}
