"""The codes that vocabularies gave a run's rows, which a warm start compares, tracked or not."""

import polars as pl

from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.recode import Recode
from drumline.storage.artifact_client import digest_of

Codes = dict[str, tuple[int, str]]  # By column: the last code, and a digest of the values up to it.


def codes_of(plan: Plan | None) -> Codes:
    found = {column: (table, table["code"].max()) for column, table in _tables(plan).items()}
    return {
        column: (last, _digest(table, last)) for column, (table, last) in found.items() if type(last) is int
    }


def recoded(plan: Plan | None, earlier: Codes) -> dict[str, int]:
    """The columns that do not keep the earlier codes, with the number of those."""
    tables = _tables(plan)
    return {
        column: last + 1
        for column, (last, digest) in earlier.items()
        if column in tables and _digest(tables[column], last) != digest
    }


def _tables(plan: Plan | None) -> dict[str, pl.DataFrame]:
    found: dict[str, pl.DataFrame] = {}
    plans = [plan] if plan else []
    for each in plans:
        nodes = list(walk(each))
        found = {node.column: node.table for node in nodes if isinstance(node, Recode)} | found
        stored = (node.result.query.pinned.plan for node in nodes if isinstance(node, Materialized))
        plans += [source for source in dict.fromkeys(stored) if source not in plans]
    return found


def _digest(table: pl.DataFrame, last: int) -> str:
    pairs = pl.concat_str("code", "value", separator=" ").str.join("\0")
    return digest_of(table.filter(pl.col("code") <= last).select(pairs).item().encode())
