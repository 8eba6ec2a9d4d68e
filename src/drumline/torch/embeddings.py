"""Modules whose weights are a gang's table."""

from typing import Any, Literal

import numpy as np
import torch
from torch import Tensor
from torch._compile import _disable_dynamo

from drumline.torch.table_gradients import MARK, TableGradients
from drumline.training.member.tables.table import Table
from drumline.training.tables.saved import SavedTable


class _Lookup(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, anchor: Tensor, table: Table, ids: np.ndarray) -> Tensor:
        vectors, ctx.plan = table._look_up(ids, None, may_be_ahead=True)
        ctx.table = table
        return torch.from_numpy(vectors)

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor, None, None]:
        rows = gradient.detach().clone(memory_format=torch.contiguous_format).view(-1, ctx.table.width)
        if ctx.table._held is not None:
            ctx.table._held.add(ctx.plan, rows.numpy())
        return torch.full((1,), MARK), None, None


class Embedding(torch.nn.Module):
    """Like `nn.Embedding`, on a `gang.table` or on one of a checkpoint's `tables`.

    The table's own optimiser takes a step whenever the one that holds this module's parameters does, with
    the gradients averaged over the gang by rows.
    """

    def __init__(self, table: Table | SavedTable) -> None:
        super().__init__()
        if not isinstance(table, Table | SavedTable):
            raise TypeError(
                f"{type(self).__name__} needs what gang.table returns, not a {type(table).__name__}"
            )
        self.table, self.num_embeddings, self.embedding_dim = table, table.rows, table.width
        # It stands for the rows, so `requires_grad_(False)` freezes them. Its value is never used.
        self.anchor = torch.nn.Parameter(torch.zeros(1), requires_grad=False)
        if isinstance(table, Table) and table._shard.optimiser:
            if not isinstance(table._held, TableGradients):
                table._held = TableGradients(table, self.anchor)
                self.anchor.requires_grad = True
            self.anchor = table._held.anchor  # A table's modules are tied.

    @_disable_dynamo
    def forward(self, input: Tensor) -> Tensor:
        table, ids = self.table, np.asarray(input)
        if isinstance(table, SavedTable):
            return torch.from_numpy(table.lookup(ids))
        if not torch.is_grad_enabled():  # An evaluation, whose ids are seldom the batch's.
            return torch.from_numpy(table.fetch(ids))
        if isinstance(table._held, TableGradients):
            table._held.bind(self.anchor)  # Loading with `assign` replaces it.
        vectors: Tensor = _Lookup.apply(self.anchor, table, ids)  # type: ignore[no-untyped-call]
        return vectors

    def extra_repr(self) -> str:
        return repr(self.table)

    def get_extra_state(self) -> Tensor:
        return torch.tensor(self.table.updates)

    def set_extra_state(self, state: Tensor) -> None:
        is_afresh = isinstance(self.table, Table) and self.table._is_afresh
        if int(state) != self.table.updates and not is_afresh:
            raise RuntimeError(
                f"this state_dict goes with the table {self.table.name!r} after {int(state)} updates, but "
                f"the table has had {self.table.updates}. A state_dict does not hold a table's rows, so it "
                "cannot bring back an earlier model"
            )


class EmbeddingBag(Embedding):
    """Like `nn.EmbeddingBag`, and otherwise as `Embedding`."""

    def __init__(
        self,
        table: Table | SavedTable,
        mode: Literal["sum", "mean", "max"] = "mean",
        include_last_offset: bool = False,
    ) -> None:
        super().__init__(table)
        self.mode, self.include_last_offset = mode, include_last_offset

    def forward(
        self, input: Tensor, offsets: Tensor | None = None, per_sample_weights: Tensor | None = None
    ) -> Tensor:
        return torch.nn.functional.embedding_bag(
            torch.arange(input.numel()).view(input.shape),
            super().forward(input.reshape(-1)),
            None if offsets is None else offsets.long(),
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=self.include_last_offset,
        )
