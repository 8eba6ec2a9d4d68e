"""What a writer needs of one version of a Delta table: whether it may write, and the commit after it."""

import json
import os
import re
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from typing import Any
from urllib.parse import quote, unquote

import polars as pl
import pyarrow as pa

from drumline.data.files.enclosing import Enclosing
from drumline.data.lake.columns import types_of
from drumline.data.lake.delta import DeltaTable
from drumline.data.lake.delta_rows import NewFile, Shape, key_text
from drumline.data.lake.delta_statistics import stated_by
from drumline.data.lake.delta_store import with_store
from drumline.data.lake.listing import FILES, library_errors
from drumline.data.lake.snapshot import Entry, Snapshot, require
from drumline.data.write.output_folder import Folder
from drumline.errors import InputError, PlanError

_WRITER_VERSION = 7
# The first five only allow a use, which `_RULES` finds.
_FEATURES = {"invariants", "checkConstraints", "generatedColumns", "identityColumns", "columnMapping"}
_FEATURES |= {"appendOnly", "changeDataFeed", "deletionVectors", "timestampNtz", "variantType"}
_RULES = {
    '"delta.invariants"': "an invariant",
    '"delta.generationExpression"': "a generated column",
    '"delta.identity.': "an identity column",
    '"delta.columnMapping.': "column mapping",
    '"__CHAR_VARCHAR_TYPE_STRING"': "a limit on a text's length",
}
_UNESCAPED = "!$&'()+,/:;=@"  # By the library, in a path.
# What a creation that was cut off may have left.
_OF_NO_TABLE = re.compile(rf"{FILES}0+-\w+/.*|_delta_log/(?!\d+\.(json|.*parquet)$).*")


class Version:
    """The newest, unless a number is given. Before a table is created it has the number -1, and no id."""

    def __init__(self, folder: Folder, options: Mapping[str, Any], number: int | None = None) -> None:
        self._folder, self._options = folder, options
        self._library = require("write_delta", "deltalake", "delta")
        self.table: DeltaTable | None = None
        if number != -1:
            with library_errors(folder.name), suppress(self._library.exceptions.TableNotFoundError):
                self.table = DeltaTable(folder.url, number, options)
        self.id, self.number = (self.table.id, int(self.table.state)) if self.table else ("", -1)
        self._opened: Any = self.table.opened if self.table else None
        self.settings: Mapping[str, str] = self._opened.metadata().configuration if self._opened else {}

    @cached_property
    def snapshot(self) -> Snapshot:
        assert self.table
        with library_errors(self._folder.name):
            return self.table.load(self.table.state)

    def maker_of(self, tag: str) -> int | None:
        """The attempt that has made that write, if any has."""
        if not self.table:
            return None
        with library_errors(self._folder.name):
            maker: int | None = self.table.use(
                self.number, lambda t: t.transaction_version(tag), self._opened
            )
        return maker

    def check_is_vacant(self) -> None:
        """A new table would hide the rows that are there, or be a part of another."""
        files, path = self._folder.destination, self._folder.path
        if outer := Enclosing(files.s3).table(os.path.dirname(path)):
            raise PlanError(f"write_delta: {path} is inside {outer.folder}, which is {outer.kind}.")
        others = (each.path for each in files.entries(path, recursive=True))
        other = next((each for each in others if not _OF_NO_TABLE.fullmatch(each[len(path) + 1 :])), None)
        if other and not Version(self._folder, self._options).table:  # A rival may have made it just now.
            raise PlanError(f"write_delta: {self._folder.name} is no Delta table, and has the file {other}.")

    def shape(self, mode: str) -> Shape:
        """Refuses a table that asks of its writers what this one does not do."""
        assert self.table
        self.table.check_features(self._opened)
        fields = pa.schema(self._opened.schema().to_arrow())
        if lacking := self._lacking(mode, fields):
            raise InputError(
                f"write_delta: {self._folder.name} has {lacking[0]}, which mode={mode!r} cannot "
                "honour. Nothing was written. Write another table, or use the engine that made this one."
            )
        keys = tuple(self._opened.metadata().partition_columns)
        required = tuple(field.name for field in fields if not field.nullable)
        return Shape(types_of(fields), keys, required, stated_by(self.settings))

    def _lacking(self, mode: str, fields: pa.Schema) -> list[str]:
        protocol, schema = self._opened.protocol(), self._opened.schema().to_json()
        is_on = {name for name, value in self.settings.items() if value.lower() == "true"}
        found = {f"the feature {name}": name not in _FEATURES for name in protocol.writer_features or ()}
        found |= {what: mark in schema for mark, what in _RULES.items()}
        found |= {
            f"writer version {protocol.min_writer_version}": protocol.min_writer_version > _WRITER_VERSION,
            "a constraint": any(name.startswith("delta.constraints.") for name in self.settings),
            "a nested field that takes no nulls": any(_forbids_nulls(field.type) for field in fields),
            "delta.appendOnly": "delta.appendOnly" in is_on and mode in ("overwrite", "merge"),
            "a change data feed": "delta.enableChangeDataFeed" in is_on and mode == "merge",
        }
        return [what for what in found if found[what]]

    def commit(
        self, shape: Shape, new: Sequence[NewFile], old: Sequence[Entry], tag: str, maker: int
    ) -> None:
        """Makes the very next version, or raises. The library's own retries would not see all conflicts."""
        library, now = self._library.transaction, int(time.time() * 1000)
        actions = [library.AddAction(e.path, e.size, e.partition, now, True, e.statistics) for e in new]
        for each in old:  # A change data feed has only this action from which to tell the rows' partition.
            texts = {key: key_text(value) for key, value in each.partition.items()}
            actions.append(library.RemoveAction(unquote(each.url), True, now, each.size, texts))
        noted = [library.Transaction(tag, maker, now)]
        once = {"commit_properties": library.CommitProperties(max_commit_retries=0, app_transactions=noted)}
        once |= {
            "partition_by": list(shape.keys),
            "post_commithook_properties": library.PostCommitHookProperties(),
        }

        def extend(table: Any) -> None:
            table.create_write_transaction(actions, "append", table.schema(), **once)

        def create(url: str, options: dict[str, str] | None) -> None:
            schema = self._library.Schema.from_arrow(pl.DataFrame(schema=shape.schema).to_arrow().schema)
            library.create_table_with_add_actions(url, schema, actions, storage_options=options, **once)

        if self.table:
            self.table.use(self.number, extend, self._opened)
        else:
            with_store(self._folder.url, self._options, create)

    def log_file(self, number: int, kind: str = "json") -> str:
        return f"{self._folder.path}/_delta_log/{number:020}.{kind}"

    def changes_no_row(self, number: int) -> bool:
        """Whether that commit is known only to have rearranged files, as a compaction does."""
        logged = self._folder.destination.read(self.log_file(number))
        actions = (json.loads(line) for line in (logged or b"").splitlines() if line.strip())
        files = (each.get("add") or each.get("remove") for each in actions)
        return bool(logged) and not any(each.get("dataChange", True) for each in files if each)

    def sync(self, numbers: Iterable[int]) -> None:
        """The library syncs a commit, but not its name or its checkpoint."""
        table = self._folder.path
        own = [self.log_file(each, kind) for each in numbers for kind in ("json", "checkpoint.parquet")]
        for path in *own, f"{table}/_delta_log/_last_checkpoint", f"{table}/_delta_log", table:
            self._folder.destination.sync(path)


def check_removable(entries: Sequence[Entry]) -> None:
    """Readers match a removal by the path's spelling and the deletion vector, or else keep the old rows."""
    for each in entries:
        if each.deleted or quote(unquote(each.url), safe=_UNESCAPED) != each.url:
            cause = "has a deletion vector" if each.deleted else "has another spelling in the log"
            raise InputError(
                f"write_delta: {each.path} {cause}, so deltalake cannot remove it. Nothing was written. "
                "Rewrite that file with the engine that made it, as by REORG TABLE or OPTIMIZE."
            )


def _forbids_nulls(kind: pa.DataType) -> bool:
    if pa.types.is_map(kind):
        return not kind.item_field.nullable or _forbids_nulls(kind.key_type) or _forbids_nulls(kind.item_type)
    parts = map(kind.field, range(kind.num_fields))
    return any(not part.nullable or _forbids_nulls(part.type) for part in parts)
