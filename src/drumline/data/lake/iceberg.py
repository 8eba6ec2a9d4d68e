"""Asks `pyiceberg` for a table's live files."""

import os
import re
from collections.abc import Mapping, Sequence
from datetime import timedelta
from functools import partial
from itertools import count, takewhile
from typing import Any
from uuid import UUID

import polars as pl
import pyarrow as pa

from drumline.data.files.listing import absolute
from drumline.data.files.s3 import S3Storage
from drumline.data.lake.columns import column_of, id_of, types_of
from drumline.data.lake.iceberg_files import S3Files
from drumline.data.lake.snapshot import Entry, Snapshot, require, unsupported
from drumline.errors import InputError, PlanError
from drumline.places.storage import File
from drumline.s3.client import SCHEME

# The library's names for storage options, after `s3.` or `client.`.
_PROPERTIES = {
    "endpoint": "aws_endpoint_url",
    "region": "aws_region",
    "access-key-id": "aws_access_key_id",
    "secret-access-key": "aws_secret_access_key",
    "session-token": "aws_session_token",
    "profile-name": "aws_profile",
    "role-arn": "aws_role_arn",
    "role-session-name": "aws_role_session_name",
    "force-virtual-addressing": "aws_virtual_hosted_style_request",
    "anonymous": "aws_skip_signature",
}
_COMPACT = "Compact it first, as Spark's rewrite_data_files does."


class IcebergTable:
    operator, option = "read_iceberg", "snapshot_id"

    def __init__(self, table: Any, snapshot_id: int | None, storage_options: Mapping[str, Any]) -> None:
        library = require(self.operator, "pyiceberg.table", "iceberg")
        if isinstance(table, str | os.PathLike):
            table = _open(library, absolute(os.fspath(table)), storage_options)
        elif isinstance(table, library.Table):
            storage_options = storage_options or _storage_options(table.io.properties)
        else:
            raise PlanError(f"read_iceberg: needs a pyiceberg table or a path, not {type(table).__name__}.")
        self._metadata, self._io, self.storage_options = table.metadata, table.io, storage_options
        self.location, self.id = absolute(table.location()), str(table.metadata.table_uuid)
        if self.location.startswith(SCHEME):
            self._io = S3Files(S3Storage(storage_options))
        scan = table.scan(snapshot_id=snapshot_id)
        # A change of columns makes no snapshot.
        schema, snapshot = scan.projection(), scan.snapshot()
        self.state = f"{snapshot.snapshot_id if snapshot else ''}:{schema.schema_id}"

    def load(self, state: str) -> Snapshot:
        from pyiceberg.table import DataScan

        snapshot_id, schema_id = state.split(":")
        if (schema := self._metadata.schema_by_id(int(schema_id))) is None:
            raise InputError(f"{self.location}: the table no longer has its schema {schema_id}.")
        for field in map(schema.find_field, schema.field_ids):
            if field.initial_default is not None:
                raise unsupported(self, f"a default value for {field.name!r}", "Export it to Parquet.")
        scan = snapshot_id and DataScan(self._metadata, self._io, snapshot_id=int(snapshot_id))
        tasks = sorted(scan.plan_files() if scan else (), key=lambda task: task.file.file_path)
        names = _mapped_names(self._metadata.name_mapping() or ())

        def locate(field: pa.Field) -> tuple[int | None, Sequence[str]]:
            return id_of(field), names.get(id_of(field), ())

        fields, ids = schema.as_arrow(), {field.field_id: field for field in schema.fields}
        keys = {id: _identity_keys(spec, ids) for id, spec in self._metadata.specs().items()}
        ends = [(task.file.lower_bounds or {}, task.file.upper_bounds or {}) for task in tasks]
        return Snapshot(
            types_of(fields),
            tuple(column_of(field, locate) for field in fields),
            [self._entry(task, keys[task.file.spec_id]) for task in tasks],
            partial(_bounds, ends, {field.name: field for field in schema.fields}),
        )

    def _entry(self, task: Any, keys: Mapping[int, Any]) -> Entry:
        file = task.file
        for each in (file, *task.delete_files):
            if (format := each.file_format.name) != "PARQUET":
                feature = "deletion vectors" if format == "PUFFIN" else f"{format} files"
                raise unsupported(self, feature, _COMPACT)
        values = {key.name: _physical(file.partition[at], key.field_type) for at, key in keys.items()}
        deletes = sorted(File(absolute(e.file_path), e.file_size_in_bytes, 0) for e in task.delete_files)
        url = file.file_path if deletes else ""
        return Entry(absolute(file.file_path), file.file_size_in_bytes, values, b"", tuple(deletes), url)


def _open(library: Any, path: str, storage_options: Mapping[str, Any]) -> Any:
    from pyiceberg.catalog.noop import NoopCatalog
    from pyiceberg.serializers import FromInputFile

    io = S3Files(S3Storage(storage_options)) if path.startswith(SCHEME) else library.load_file_io({}, path)
    try:
        if not path.endswith(".metadata.json"):
            path = _newest_metadata(io, f"{path}/metadata")
        metadata = FromInputFile.table_metadata(io.new_input(path))
        return library.StaticTable(("static", path), metadata, path, io, NoopCatalog("static"))
    except FileNotFoundError:
        raise InputError(
            f"{path}: it is no metadata file, and no folder with metadata/version-hint.text. Only the "
            "table's catalog knows which state is committed, so pass catalog.load_table(name)."
        ) from None


def _newest_metadata(io: Any, folder: str) -> str:
    """A version is committed once its file has its name. The hint is written after that, if at all."""
    with io.new_input(f"{folder}/version-hint.text").open() as file:
        hint: str = file.read().decode().strip()
    if not (numbered := re.fullmatch(r"v?(\d+)(?:(?:\.gz)?\.metadata\.json)?", hint)):
        return f"{folder}/{hint.removesuffix('.metadata.json')}.metadata.json"

    def file_of(version: int) -> str:
        paths = (f"{folder}/v{version}{packing}.metadata.json" for packing in ("", ".gz"))
        return next((each for each in paths if io.new_input(each).exists()), "")

    if not (found := list(takewhile(bool, map(file_of, count(int(numbered[1])))))):
        raise InputError(f"{folder} lacks version {numbered[1]}, which its version-hint.text names.")
    return found[-1]


def _storage_options(properties: Mapping[str, Any]) -> dict[str, Any]:
    found = {
        ours: properties.get(f"s3.{name}") or properties.get(f"client.{name}")
        for name, ours in _PROPERTIES.items()
    }
    return {name: value for name, value in found.items() if value}


def _mapped_names(fields: Any) -> dict[int | None, Sequence[str]]:
    """For files that were added to the table as they were, and so have no ids."""
    names: dict[int | None, Sequence[str]] = {}
    for field in fields:
        names |= {field.field_id: field.names} | _mapped_names(field.fields)
    return names


def _identity_keys(spec: Any, ids: Mapping[int, Any]) -> dict[int, Any]:
    """The columns whose own values name a partition, by their positions in its record."""
    keys = ((at, key.source_id) for at, key in enumerate(spec.fields) if str(key.transform) == "identity")
    return {at: ids[id] for at, id in keys if id in ids}


def _physical(value: Any, kind: Any) -> Any:
    """As Polars holds it, which for a time of day is in nanoseconds."""
    if value and str(kind) == "time":
        return value * 1000
    return value.bytes if isinstance(value, UUID) else value


def _bounds(
    ends: list[tuple[Any, Any]], fields: Mapping[str, Any], name: str, dtype: Any
) -> tuple[pl.Series, pl.Series]:
    from pyiceberg.conversions import from_bytes

    def decoded(side: int) -> pl.Series:
        stored = (each[side].get(fields[name].field_id) for each in ends)
        values = [None if each is None else from_bytes(fields[name].field_type, each) for each in stored]
        return pl.Series(values).cast(dtype)

    high = decoded(1)
    if dtype == pl.Datetime:  # Delta's UniForm takes its bounds from a log that cuts times to milliseconds.
        later = high + timedelta(milliseconds=1)
        high = later.set(later < high, None)  # The last time of all has wrapped round.
    return decoded(0), high
