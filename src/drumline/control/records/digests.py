"""One digest over all records, which each write updates. Neither SQLite nor etcd checks its database."""

import functools
import operator
from collections.abc import Mapping

import xxhash

from drumline.control.records.interface import RESTORED_KEY, RecordsError


class DamagedError(RecordsError):
    """The store's records are not the ones that were written."""


class Digests:
    def __init__(self, records: Mapping[str, bytes], expected: str | None = None) -> None:
        """`expected` is None for records that 0.4.0 or an earlier release wrote last."""
        self._of = {key: _digest(key, value) for key, value in records.items()}
        self._total = functools.reduce(operator.xor, self._of.values(), 0)
        if expected not in (None, self.total):
            raise DamagedError("the records do not match their digest")

    @property
    def total(self) -> str:
        return f"{self._total:032x}"

    def apply(self, changes: Mapping[str, bytes | None]) -> None:
        for key, value in changes.items():
            self._total ^= self._of.pop(key, 0)
            if value is not None:
                self._of[key] = _digest(key, value)
                self._total ^= self._of[key]


def _digest(key: str, value: bytes) -> int:
    if key == RESTORED_KEY:  # The store adds it outside any term.
        return 0
    return xxhash.xxh3_128_intdigest(b"%d %b%b" % (len(key), key.encode(), value))
