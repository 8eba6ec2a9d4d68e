"""Runs' settings, and the table of all runs."""

import os
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import polars as pl

from drumline.protocol.status_messages import GetStatus
from drumline.protocol.types import Params
from drumline.runtime.session.connecting import current_session
from drumline.training.names import full_id

MAX_PARAMS_BYTES = 8000  # They are written with the run's record, at each checkpoint.


def checked_params(params: Mapping[str, object] | None) -> Params:
    def plain(value: object) -> Any:
        value = value.item() if isinstance(value, np.bool_ | np.integer | np.floating) else value
        if isinstance(value, int):
            return value if isinstance(value, bool) else int(value) if abs(value) < 2**63 else str(value)
        if value is None or isinstance(value, float):
            return value if value is None else float(value)
        return os.fsencode(str(value)).decode(errors="replace")  # A file's name need not be UTF-8.

    given = {} if params is None else params
    if not isinstance(given, Mapping) or not all(isinstance(name, str) for name in given):
        raise TypeError("params must be a dict of names and values, such as {'lr': 0.1} or vars(arguments)")
    found = {plain(name): plain(value) for name, value in given.items()}
    if (size := len(msgspec.msgpack.encode(found))) > MAX_PARAMS_BYTES:
        raise ValueError(f"params take {size:,} bytes, and a run's record holds only {MAX_PARAMS_BYTES:,}")
    return found


def runs() -> pl.DataFrame:
    """Return the cluster's training runs, the oldest first, each with its settings and last metrics.

    The columns are `run`, `name`, `job`, `state`, `started_at`, `ended_at`, `steps` and `error`, then
    `params.NAME` for what `train` was given, and `metrics.NAME` for what `gang.report` was last given.
    """
    session = current_session()
    status = session.run(session.leader.call(GetStatus(is_whole=True)))
    gangs = sorted((each for each in status.gangs if not each.is_group), key=lambda g: g.started_at or 0)
    columns = [pl.Series("run", [full_id(session, each.run) for each in gangs], pl.String)]
    for name in "name", "job", "state":
        columns.append(pl.Series(name, [getattr(each, name) for each in gangs], pl.String))
    for name in "started_at", "ended_at":
        seconds = pl.Series(name, [getattr(each, name) for each in gangs], pl.Float64)
        columns.append((seconds * 1e6).cast(pl.Int64).cast(pl.Datetime("us", "UTC")))
    columns.append(pl.Series("steps", [each.step for each in gangs], pl.Int64))
    columns.append(pl.Series("error", [each.error for each in gangs], pl.String))
    for field in "params", "metrics":
        rows = [getattr(each, field) for each in gangs]
        for name in dict.fromkeys(name for row in rows for name in row):
            columns.append(_column(f"{field}.{name}", [row.get(name) for row in rows]))
    return pl.DataFrame(columns)


def _column(name: str, values: list[Any]) -> pl.Series:
    """A setting that is a number in one run and text in another is text in all."""
    kinds = {type(value) for value in values if value is not None}
    if kinds == {int, float}:
        return pl.Series(name, values, pl.Float64)
    return pl.Series(name, [str(v) if len(kinds) > 1 and v is not None else v for v in values])
