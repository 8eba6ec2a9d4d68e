"""Makes the values of `self.log` those that one process would get from all ranks' rows."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from functools import reduce
from typing import Any

import torch
from lightning.pytorch.trainer.connectors.logger_connector.result import _ResultCollection, _ResultMetric

from drumline.training.member.handle import Gang

batch_rows: ContextVar[int | None] = ContextVar("batch_rows", default=None)


@contextlib.contextmanager
def logging_batch(results: _ResultCollection, rows: int) -> Iterator[None]:
    """A batch without rows adds nothing to an epoch's values, though its mean is NaN."""
    before = {} if rows else {key: _totals(metric) for key, metric in _of_epoch(results).items()}
    token = batch_rows.set(rows)
    try:
        yield
    finally:
        batch_rows.reset(token)
    if not rows:
        for key, metric in _of_epoch(results).items():
            vars(metric).update(
                before.get(key) or {name: each.clone() for name, each in metric._defaults.items()}
            )


def join_epoch(gang: Gang, results: _ResultCollection) -> None:
    """Give every rank the epoch's values over all ranks, so that schedulers and callbacks decide alike.

    They are joined by name, since a rank may not have logged them all.
    """
    metrics = {key: each for key, each in _of_epoch(results).items() if not each.meta.sync.rank_zero_only}
    gathered = gang.all_gather({key: _totals(metric) for key, metric in metrics.items()})
    if any(theirs.keys() != metrics.keys() for theirs in gathered):
        rare = {
            key: each.meta for key, each in metrics.items() if not all(key in theirs for theirs in gathered)
        }
        for theirs in gang.all_gather(rare):
            for key in [key for key in theirs if key not in metrics]:
                results[key] = metrics[key] = _ResultMetric(theirs[key], is_tensor=True)
    for key, metric in metrics.items():
        parts, meta = [theirs[key] for theirs in gathered if key in theirs], metric.meta
        join = meta.reduce_fx if meta.is_max_reduction or meta.is_min_reduction else torch.add
        value = reduce(join, (part["value"] for part in parts))
        if meta.is_mean_reduction:
            value = value / sum(part["cumulated_batch_size"] for part in parts)
        metric._computed = value


def numbers_in(metrics: dict[str, Any]) -> dict[str, torch.Tensor]:
    return {name: each for name, each in metrics.items() if each.numel() == 1}


def _of_epoch(results: _ResultCollection) -> dict[str, Any]:
    """A torchmetrics object joins the ranks' states itself."""
    return {key: each for key, each in results.valid_items() if each.is_tensor and each.meta.on_epoch}


def _totals(metric: Any) -> dict[str, torch.Tensor]:
    return {name: getattr(metric, name).detach() for name in metric._defaults}
