"""The gang's weighted means of dense and sparse gradients, in one sum."""

from collections.abc import Sequence
from functools import reduce
from itertools import accumulate, pairwise
from math import prod
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from drumline.torch.flat import flat_size, flat_type, flatten, unflatten
from drumline.torch.losses import NO_BITS
from drumline.torch.rows import distinct, unite, worth_narrowing
from drumline.training.checkpoints.format import Touched
from drumline.training.member.handle import Gang

# A smaller all-reduce blocks even if asked not to, since handing it to a thread costs more than it hides.
# By default, only the last bucket of a backward pass is smaller, and it has nothing left to overlap with.
OVERLAP_FROM_BYTES = 2**20


class Term(NamedTuple):
    """One rank's gradient. `like` has its shape and type, and all ranks agree on whether it is a table's."""

    like: Tensor
    gradient: Tensor | None
    is_table: bool


def weighted_means(
    gang: Gang, terms: Sequence[Term], counted: float | None, bits: np.ndarray = NO_BITS
) -> list[Tensor | None]:
    """A mean is sparse if no rank's gradient is dense, and None if no rank has one. No weight gives sums.

    Sparse rows are added in the dense gradients' exchange, and get the bits that dense ones would. A row that
    a rank lacks is sent as -0.0, which changes no sum. Only a row that all ranks lack adds up to that.
    `bits` are added up in place, in the same exchange.
    """
    use, weight = gang.adapter.tracker.table_use, 1 if counted is None else counted
    dtype = flat_type(each.like for each in terms)
    has_rows = [_has_rows(each.like) for each in terms]
    tables = [index for index, each in enumerate(terms) if each.is_table and has_rows[index]]
    sizes = [0 if each.is_table else flat_size(each.like) for each in terms]
    sent: dict[int, np.ndarray] = {}  # The rows of the tables that are not sent whole.
    if tables:
        key = use.key(str([list(terms[index].like.shape) for index in tables]), gang.adapter.calls.place)
        chosen, most = _choose_rows(gang, [terms[index] for index in tables], dtype, use.touched.get(key))
        for index, ids in zip(tables, chosen, strict=True):
            shape = terms[index].like.shape
            sizes[index] = prod(shape if ids is None else (len(ids), *shape[1:]))
            if ids is not None:
                sent[index] = ids

    # The weighted gradients, counts for each term, and the total weight. A rank counts 1 for a dense one,
    # and more than all ranks could for one that has to be gathered. Sparse rows have a count of their own.
    ends = list(accumulate([*sizes, len(terms), len(terms)], initial=0))
    sums = np.empty(ends[-1] + len(bits) + 1, dtype)
    *spans, counts, row_counts = (sums[start:end] for start, end in pairwise(ends))
    sums[ends[-3] :] = 0
    others: dict[int, Tensor] = {}
    for index, ((like, gradient, is_table), span) in enumerate(zip(terms, spans, strict=True)):
        if gradient is not None and gradient.layout == torch.strided and (has_rows[index] or not is_table):
            flatten(like, gradient, weight, span)
            counts[index] = 1
            continue
        span.fill(-0.0 if has_rows[index] else 0.0)
        if gradient is not None and has_rows[index] and _is_by_rows(gradient):
            _add_rows(span, gradient.detach(), sent.get(index), weight)
            row_counts[index] = 1
        elif gradient is not None:
            others[index] = gradient.detach().coalesce() if gradient.is_sparse else gradient.detach()
            counts[index] = gang.size + 1
    sums[ends[-1] : -1], sums[-1] = bits, weight
    gang.all_reduce(sums, out=sums)
    bits[:] = sums[ends[-1] : -1]
    total = 1 if counted is None else float(sums[-1]) or 1
    gathered = gang.all_gather((weight / total, others)) if (counts.astype(int) > gang.size).any() else []

    means: list[Tensor | None] = []
    touched = dict.fromkeys(tables, 0)
    for index, ((like, _, is_table), span) in enumerate(zip(terms, spans, strict=True)):
        parts = [theirs[index] * share for share, theirs in gathered if index in theirs]
        if counts[index] % (gang.size + 1):
            torch.from_numpy(span).div_(total)
            touched[index] = len(like) if is_table else 0
            parts.append(unflatten(like, span))
        elif has_rows[index] and row_counts[index]:
            parts.append(mean := _sparse_mean(like, span, sent.get(index), total))
            touched[index] = mean._nnz()
        means.append(_sum(parts) if parts else None)
    if tables:
        use.touched[key] = Touched([touched[index] for index in tables], most)
    return means


def _choose_rows(
    gang: Gang, tables: Sequence[Term], dtype: np.dtype, last: Touched | None
) -> tuple[list[np.ndarray | None], int]:
    """Return the rows to send of each table, or None for all, and the most that one rank has of those."""
    rows = [len(each.like) for each in tables]
    narrowed = worth_narrowing(rows, [prod(each.like.shape[1:]) * dtype.itemsize for each in tables], last)
    if not narrowed:
        return [None] * len(tables), 0
    own = [_own_rows(tables[index]) for index in narrowed]
    room = last.most + last.most // 4 + 8 if last else 0
    unions, most = unite(gang, own, [rows[index] for index in narrowed], room)
    found = {index: ids for index, ids in zip(narrowed, unions, strict=True) if len(ids) < rows[index]}
    return [found.get(index) for index in range(len(tables))], most


def _own_rows(table: Term) -> np.ndarray:
    if (gradient := table.gradient) is not None and _is_by_rows(gradient):
        return distinct(gradient._indices()[0].numpy())
    return np.arange(len(table.like) if gradient is not None and gradient.layout == torch.strided else 0)


def _add_rows(span: np.ndarray, gradient: Tensor, ids: np.ndarray | None, weight: float) -> None:
    """Onto zeros and in their order, as a dense backward pass does. `coalesce` would sort them first."""
    at, width = gradient._indices()[0].numpy(), prod(gradient.shape[1:])
    places = torch.from_numpy(at if ids is None else ids.searchsorted(at))
    rows = torch.from_numpy(span).view(-1, width)
    rows.index_fill_(0, places, 0.0)
    rows.index_add_(0, places, gradient._values().reshape(-1, width).to(rows.dtype)).mul_(weight)


def _sparse_mean(like: Tensor, span: np.ndarray, ids: np.ndarray | None, total: float) -> Tensor:
    rows = span.reshape(-1, prod(like.shape[1:]))
    if ids is None:
        # As a whole number, -0.0 is the least there is.
        words = rows.view(f"i{rows.itemsize}")
        is_touched = words[:, 0] != (absent := np.iinfo(words.dtype).min)
        doubtful = np.flatnonzero(~is_touched)  # A processor that flushes tiny sums to zero keeps their sign.
        is_touched[doubtful] = torch.from_numpy(words.take(doubtful, 0)).amax(1).numpy() != absent
        ids = np.flatnonzero(is_touched)
        rows = rows.take(ids, 0)
    values = torch.from_numpy(rows).div_(total).view(-1, *like.shape[1:]).to(like.dtype)
    return torch.sparse_coo_tensor(
        torch.from_numpy(ids)[None], values, like.shape, is_coalesced=True, check_invariants=False
    )


def _has_rows(like: Tensor) -> bool:
    return like.is_floating_point() and like.dim() > 0 and like.numel() > 0


def _is_by_rows(gradient: Tensor) -> bool:
    return gradient.is_sparse and gradient.sparse_dim() == 1


def _sum(terms: list[Tensor]) -> Tensor:
    """In a fixed order, so that all ranks get the same bits. Only a dense sum can take both kinds."""
    total = reduce(torch.add, sorted(terms, key=lambda term: term.layout != torch.strided))
    return total.coalesce() if total.is_sparse else total
