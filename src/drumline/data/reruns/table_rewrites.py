"""What tells that a write over a whole table is the very one that left the table as it is."""

import os
from collections import Counter
from collections.abc import Iterable

from drumline.data.io.destination import Entry
from drumline.data.io.files import FileSource
from drumline.data.io.listing import decode_pins
from drumline.data.io.memory import FrameSource
from drumline.data.logical.fingerprint import plan_form, settings_of, source_form
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.output_folder import Folder
from drumline.data.reruns.description import digest_of, have_functions, request_form


def digest_of_rewrite(pinned: Pinned, folder: Folder) -> str:
    """Of what it does to the whole table, with which other rows. It is empty if that cannot be known."""
    nodes = list(walk(pinned.plan))
    tables = [each for each in nodes if _is_whole_table(each, pinned, folder)]
    if not tables or have_functions([pinned.plan]) or any(isinstance(each, Materialized) for each in nodes):
        return ""

    def settings(node: Plan) -> object:
        if not isinstance(node, Scan):
            return list(settings_of(node).values())
        if isinstance(source := node.source, FileSource):
            return source_form(source), None if node in tables else pinned.pins[source]
        if isinstance(source, FrameSource):  # Polars groups rows in any order.
            return source.schema, source.unordered_digest()
        return request_form(node)

    return digest_of([plan_form(pinned.plan, settings), folder.partition_by])


def stamps(folder: Folder, entries: Iterable[Entry]) -> str:
    """It changes if a file is changed under its name."""
    found = (each for each in entries if each.path.endswith(".parquet"))
    return digest_of(sorted((each.path.removeprefix(folder.path), str(each.version)) for each in found))


def _is_whole_table(node: Plan, pinned: Pinned, folder: Folder) -> bool:
    """Whether it scans each file that a write to the folder replaces, once, and no other."""
    if not isinstance(node, Scan) or not isinstance(node.source, FileSource):
        return False
    paths = [file.path for file in decode_pins(pinned.pins[node.source])]
    old = (path for path in folder.files() if path.endswith(".parquet"))
    return all(map(folder.replaces, paths)) and _names(paths) == _names(old)


def _names(paths: Iterable[str]) -> Counter[str]:
    return Counter(map(os.path.basename, paths))
