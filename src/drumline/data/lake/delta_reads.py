"""The versions of a Delta table that a job has read and made."""

import os
from collections.abc import Iterator, Mapping
from typing import Any

from drumline.data.lake.delta import location_of
from drumline.data.lake.listing import TableListing, listing_of
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import Plan
from drumline.data.seen import Read, Seen
from drumline.data.stored_plans import listings_of
from drumline.s3.client import SCHEME, S3Client


class SeenTable:
    """It goes by the table's place, since a copy has the same id. Before its first commit, that is empty."""

    def __init__(self, path: str, options: Mapping[str, Any]) -> None:
        is_remote = (location := location_of(path)).startswith(SCHEME)
        self._store = S3Client(options).endpoint.url if is_remote else None
        self._seen = Seen("delta", location if is_remote else os.path.realpath(location))
        self.refused = self._seen.refused

    def read(self, id: str, newest: int) -> None:
        self._seen.read((id, newest, self._store) if id else None)

    def wrote(self, id: str, number: int) -> None:
        self._seen.wrote((id, number))

    def own(self, id: str) -> set[int]:
        return {number for table, number in self._seen.own() if table == id}

    def reads(self, id: str) -> Iterator[Read]:
        """A read of no table, or of one that has been deleted since, is of version -1."""
        for version, step in self._seen.reads():
            table, number, store = version or ("", -1, self._store)
            if table == id or store == self._store:  # Two stores may have buckets of one name.
                yield Read(number if table == id else -1, step)

    def behind(self, plan: Plan, id: str) -> list[TableListing]:
        """The plan's reads of this table."""
        listings = filter(None, (listing_of(source) for _, source, _ in listings_of(pin(plan))))
        own = (each for each in listings if each.table.id == id)
        return [e for e in own if SeenTable(e.table.location, e.table.storage_options)._seen == self._seen]
