"""The codes that vocabularies gave a run's rows, which a warm start compares, tracked or not."""

import msgspec
import polars as pl

from drumline.data.io.files import FileSource
from drumline.data.io.parquet import footer_entries
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.logical.recode import Recode
from drumline.storage.artifact_client import digest_of

Code = tuple[int, str]  # The last code, and a digest of the values up to it.
Codes = dict[str, Code]  # By column.

NOTE = "drumline.codes.1"


def codes_of(plan: Plan | None) -> Codes:
    """Blocks, since it reads the footers of a few Parquet files."""
    found = {column: (table, table["code"].max()) for column, table in _tables(plan).items()}
    return _noted(plan) | {
        column: (last, _digest(table, last)) for column, (table, last) in found.items() if type(last) is int
    }


def footer_notes(plan: Plan) -> dict[str, str]:
    """For the files that the plan's rows are written to, since their integers do not say what they mean."""
    return {NOTE: msgspec.json.encode(found).decode()} if (found := codes_of(plan)) else {}


def recoded(plan: Plan | None, now: Codes, earlier: Codes) -> dict[str, bool]:
    """The columns whose codes may not be the earlier ones, and whether that is certain.

    A file's note cannot show that its codes only extend the earlier ones.
    """
    tables, found = _tables(plan), {}
    for column in earlier.keys() & now.keys():
        last, digest = earlier[column]
        if (_digest(tables[column], last) if column in tables else now[column][1]) != digest:
            found[column] = column in tables
    return found


def _nodes(plan: Plan | None) -> list[Plan]:
    """The last ones first, and also those that stored rows were made by."""
    found: list[Plan] = []
    plans = [plan] if plan else []
    for each in plans:
        found += reversed(nodes := list(walk(each)))
        stored = (node.result.query.pinned.plan for node in nodes if isinstance(node, Materialized))
        plans += [source for source in dict.fromkeys(stored) if source not in plans]
    return found


def _tables(plan: Plan | None) -> dict[str, pl.DataFrame]:
    return {node.column: node.table for node in reversed(_nodes(plan)) if isinstance(node, Recode)}


def _noted(plan: Plan | None) -> Codes:
    """Of files with several notes, the longest counts, as after nights that each extended the last."""
    sources = (node.source for node in _nodes(plan) if isinstance(node, Scan))
    found: Codes = {}
    for source in (each for each in sources if isinstance(each, FileSource) and each.is_columnar):
        for _, note in footer_entries(source.storage, source.sampled_files, NOTE):
            for column, code in msgspec.json.decode(note, type=Codes).items():
                found[column] = max(code, found.get(column, code))
    return found


def _digest(table: pl.DataFrame, last: int) -> str:
    pairs = pl.concat_str("code", "value", separator=" ").str.join("\0")
    return digest_of(table.filter(pl.col("code") <= last).select(pairs).item().encode())
