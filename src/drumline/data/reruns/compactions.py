"""A finished `dl.once` is never called again. But its compaction is made again if a restart has undone it."""

import contextlib
import os
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np

from drumline.data import publish
from drumline.data.io.destination import Entry
from drumline.data.io.drift import ColumnRules
from drumline.data.io.files import FileSource, SchemaOptions
from drumline.data.io.listing import Listing
from drumline.data.io.parquet import ParquetFormat
from drumline.data.logical.fingerprint import settings_of
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import Plan, Repartition, Scan, Sort, Unique, walk
from drumline.data.output_folder import Folder
from drumline.data.planner.query import run_query
from drumline.data.reruns import marks
from drumline.data.reruns.appends import is_whole_table
from drumline.runtime.session import Session

Steps = list[tuple[str, dict[str, Any]]]  # Each node's stored name and settings, from the scan onward.

_NODES: dict[str, type[Plan]] = {"repartition": Repartition, "sort": Sort, "unique": Unique}


def steps_of(pinned: Pinned, folder: Folder) -> Steps | None:
    """Of a write that has just been made, if it can be made again after some of its partitions were."""
    scan, *nodes = walk(pinned.plan)
    if not isinstance(scan, Scan) or not isinstance(source := scan.source, FileSource):
        return None
    if source.stated_options or list(source.named_paths) != [folder.url]:
        return None
    if not is_whole_table(scan, pinned, folder) or any(type(each) not in _NODES.values() for each in nodes):
        return None
    if any(isinstance(each, Unique) and each.keep == "none" for each in nodes):
        return None  # A row that comes back may have lost its double.
    with contextlib.suppress(OSError, TypeError):
        # Rows that have moved to another folder would be there twice.
        if _folders_of(folder.before) == _folders_of(folder.entries()):
            return [
                (each.operator, msgspec.to_builtins(settings_of(each), enc_hook=_plain)) for each in nodes
            ]
    return None


def make_again(session: Session, folder: Folder, steps: Steps, tag: str) -> bool:
    """Returns False, with nothing written, if the folder has files that a reader would leave out."""
    publish.prepare(session, folder)
    options = SchemaOptions(None, None, 10, None, None, None)  # As `read_parquet` has them.
    source = FileSource(
        Listing(folder.url, False, None), ParquetFormat(ColumnRules("raise", "raise")), options
    )
    scan = Scan((), source)
    if not is_whole_table(scan, pinned := pin(with_steps(scan, steps)), folder):
        return False
    tag = marks.passed_on(marks.marks_of(folder.files()), None) + tag
    run_query(session, pinned, lambda query: publish.write_parquet(query, folder, tag, True))
    return True


def with_steps(plan: Plan, steps: Steps) -> Plan:
    for name, settings in steps:
        given: dict[str, Any] = {key: tuple(v) if isinstance(v, list) else v for key, v in settings.items()}
        plan = _NODES[name]((plan,), **given)
    return plan


def _plain(value: object) -> object:
    if not isinstance(value, np.generic):
        raise TypeError("no note can hold it")
    return value.item()


def _folders_of(entries: Iterable[Entry]) -> set[str]:
    return {os.path.dirname(each.path) for each in entries if each.path.endswith(".parquet")}
