"""Digests of rows in any order, which the cluster works out. Each is "" if the rows cannot be read."""

import contextlib
from collections.abc import Mapping
from typing import Any

import polars as pl

from drumline.data.io.drift import ColumnRules
from drumline.data.io.files import FileSource, SchemaOptions
from drumline.data.io.listing import Listing
from drumline.data.io.memory import FrameSource
from drumline.data.io.parquet import ParquetFormat
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import MapBatches, Plan, Scan
from drumline.data.planner.query import Query, run_query
from drumline.data.results import Results
from drumline.errors import InputError, PlanError
from drumline.runtime.session import Session

_SUMS = pl.Schema({"sum": pl.UInt64})


def table_digest(session: Session, url: str, options: Mapping[str, Any]) -> str:
    with contextlib.suppress(InputError, PlanError):
        format = ParquetFormat(ColumnRules("insert", "ignore"))
        schema = SchemaOptions(None, None, 10, None, None, None)
        return _rows_digest(session, Scan((), FileSource(Listing(url, False, options), format, schema)))
    return ""


def _rows_digest(session: Session, plan: Plan) -> str:
    async def work(query: Query) -> list[pl.DataFrame]:
        return await (await Results.open(query)).all()

    with contextlib.suppress(InputError, PlanError):
        frames = run_query(session, pin(MapBatches((plan,), _sum_of_hashes, _SUMS)), work)
        return f"{sum(each for frame in frames for each in frame['sum']) % 2**64:016x}"
    return ""


def _sum_of_hashes(rows: pl.DataFrame) -> pl.DataFrame:
    return pl.DataFrame({"sum": [FrameSource(rows, "").unordered_digest()]}, _SUMS)
