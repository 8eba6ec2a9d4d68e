"""Which partitions a search enters: those that a query's filters may keep, or a few that show the types."""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from posixpath import basename
from typing import Any, Protocol, Self

import polars as pl

from drumline.data.files.hive import contested_keys, folder_of, key_values, partition_of
from drumline.data.logical.expressions import has_function
from drumline.data.logical.predicates import all_of, implied
from drumline.places.leftovers import is_leftover
from drumline.places.storage import File


class Choice(Protocol):
    def among(self, folders: Collection[str]) -> Collection[str]:
        """Of the partitions in one folder."""

    def may_leave_out(self, path: str) -> bool:
        """Whether it has a say about one of the folders in this path."""


@dataclass(frozen=True)
class Window:
    """What any of a source's scans may keep. A folder is left out only if its name proves that none will."""

    keys: Mapping[str, Any]
    scans: Sequence[Sequence[pl.Expr]]

    @classmethod
    def of(
        cls, keys: Collection[str], schema: pl.Schema, predicates: Iterable[pl.Expr | None]
    ) -> Self | None:
        def tests_in(predicate: pl.Expr) -> list[pl.Expr]:
            weaker = (implied(part, schema, set(keys).issuperset) for part in all_of(predicate, schema))
            return [test for test in weaker if test is not None and not has_function(test)]

        scans = [tests_in(each) if keys and each is not None else [] for each in predicates]
        tested = {name for tests in scans for test in tests for name in test.meta.root_names()}
        return (
            cls({key: schema[key] for key in keys if key in tested}, scans) if tested and all(scans) else None
        )

    def among(self, folders: Collection[str]) -> Collection[str]:
        if not (folders := list(folders)):
            return ()
        found = {key: key_values(folders, key, dtype) for key, dtype in self.keys.items()}
        values = pl.DataFrame({key: each[0] for key, each in found.items()})
        is_kept = nothing = pl.zeros(len(folders), pl.Boolean, eager=True)
        for tests in self.scans:
            fails = nothing
            for test in tests:
                with suppress(pl.exceptions.PolarsError):  # The scan raises it, if a row gets that far.
                    own = ~values.with_columns(__drumline_test=test)["__drumline_test"].fill_null(False)
                    for key in test.meta.root_names():
                        own &= found[key][1]
                    fails |= own
            is_kept |= ~fails
        contested = {each for each in folders if not contested_keys(each).isdisjoint(self.keys)}
        return {folder for folder, passes in zip(folders, is_kept, strict=True) if passes} | contested

    def may_leave_out(self, path: str) -> bool:
        return not self.keys.keys().isdisjoint(partition_of(folder_of(path)))

    def files_among(self, files: list[File]) -> list[File]:
        kept = self.among({folder_of(file.path) for file in files})
        return [file for file in files if folder_of(file.path) in kept]


class Spread:
    """About so many partitions from first to last, however deep they lie. Of a few more, it takes all."""

    def __init__(self, count: int) -> None:
        self._count, self._shares = count, dict[str, int]()

    def among(self, folders: Collection[str]) -> Collection[str]:
        plain = sorted((each for each in folders if not is_leftover(basename(each))), key=by_numbers)
        doubtful, last = set(folders).difference(plain), len(plain) - 1
        share = self._shares.get(folder_of(next(iter(folders))), self._count)
        if len(plain) > 3 * share:
            steps = {last - last * step // max(share - 1, 1) for step in range(share)}
            # The newest may be half written, so the one before it is there to compare.
            plain = [plain[at] for at in steps | ({last - 1} if share > 1 else set())]
        self._shares |= dict.fromkeys(plain, -(-share // max(len(plain), 1)))
        return {*plain, *doubtful}

    def may_leave_out(self, path: str) -> bool:
        return bool(partition_of(folder_of(path)))


def by_numbers(path: str) -> list[str | int]:
    """A key by which `day=9` comes before `day=10`."""
    return [int(part) if at % 2 else part for at, part in enumerate(re.split("([0-9]{1,30})", path))]
