"""Checks that an expression gives the same answer block by block as on the whole dataset."""

from collections.abc import Iterator
from contextlib import contextmanager

import polars as pl

from drumline.errors import PlanError


@contextmanager
def plan_errors(operator: str) -> Iterator[None]:
    """Reports Polars' complaints about a query as `PlanError`, without its dump of the plan."""
    try:
        yield
    except pl.exceptions.PolarsError as error:
        cause = str(error).split("\n\nResolved plan until failure")[0].strip()
        raise PlanError(f"{operator}: {cause}") from None
