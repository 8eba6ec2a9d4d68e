"""Averaging gradients over a gang, weighted by each rank's rows."""

from collections.abc import Sequence
from functools import reduce
from typing import cast
from weakref import WeakSet

import numpy as np
import torch
import torch.distributed as dist
from torch._C._distributed_c10d import GradBucket

from drumline.training.checkpoints.packing import pack
from drumline.training.member.handle import Gang
from drumline.training.member.torch_seeds import end_set_up

_compared: WeakSet[torch.nn.Module] = WeakSet()


def average_gradients(gang: Gang, module: torch.nn.Module) -> None:
    """Replace each gradient by its mean over the gang, weighted by each rank's rows since the last call.

    With a loss that is a mean over the batch, that is the gradient of the mean over all ranks' rows. Calls
    in one step have the same weights. A rank without rows counts for nothing, even if its gradients are NaN
    or `None`, and outside a batch, ranks count equally if no batch has passed. A parameter that no counted
    rank has a gradient for gets `None`, so that optimisers skip it. Sparse gradients stay sparse.

    If the ranks' parameters differ in the first step that calls this, all take those of rank 0. If they
    drift apart later, the run stops.
    """
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    weight, is_first = gang._gradient_weight(module)
    if is_first and module not in _compared:
        end_set_up()
        _make_equal(gang, list(module.parameters()))
        _compared.add(module)
    gang._one_model.share(module, torch.nn.Module.named_parameters)

    tables = _sparse_tables(module)
    sizes = [0 if id(each) in tables else each.numel() * (1 + each.is_complex()) for each in parameters]
    wide = any(parameter.dtype in (torch.float64, torch.complex128) for parameter in parameters)

    # One exchange: the weighted dense gradients, then a count for each parameter, then the total weight.
    # A rank counts 1 for a gradient in the exchange, and more than all ranks could for one that is not.
    sums = np.zeros(sum(sizes) + len(parameters) + 1, np.float64 if wide else np.float32)
    gradients = torch.from_numpy(sums[: sum(sizes)])
    pieces, counts = torch.split(gradients, sizes), sums[sum(sizes) : -1]
    others: dict[int, torch.Tensor] = {}
    for index, parameter in enumerate(parameters):
        if not weight or (gradient := parameter.grad) is None:
            continue
        if gradient.layout == torch.strided and id(parameter) not in tables:
            _shaped_like(parameter, pieces[index]).copy_(gradient.detach())
            counts[index] = 1
        else:
            others[index] = gradient.detach().coalesce() if gradient.is_sparse else gradient.detach()
            counts[index] = gang.size + 1
    gradients *= weight
    sums[-1] = weight
    gang.all_reduce(sums, out=sums)
    gradients /= (total := max(float(sums[-1]), 1))
    gathered = gang.all_gather((weight / total, others)) if (counts.astype(int) > gang.size).any() else []

    for index, (parameter, count) in enumerate(zip(parameters, counts.tolist(), strict=True)):
        terms = [theirs[index] * share for share, theirs in gathered if index in theirs]
        if count % (gang.size + 1):
            terms.append(torch.empty_like(parameter).copy_(_shaped_like(parameter, pieces[index])))
        parameter.grad = _sum(terms) if terms else None


def weigh_by_rows(gang: Gang, bucket: GradBucket) -> torch.futures.Future[torch.Tensor]:
    """A communication hook for `DistributedDataParallel`, with the weights of `average_gradients`.

    Register it with `model.register_comm_hook(gang, weigh_by_rows)`.
    """
    gradients = bucket.buffer()
    weight, _ = gang._gradient_weight(bucket.parameters()[0])
    if gradients.is_sparse:
        total = max(sum(gang.all_gather(weight)), 1)
        gradients = gradients * (weight / total) if weight else torch.zeros_like(gradients)
        summed = dist.all_reduce(gradients, async_op=True).get_future()
        return cast(torch.futures.Future[torch.Tensor], summed.then(lambda _: gradients))

    # The total weight travels as the last element.
    sums = torch.empty(len(gradients) + 1, dtype=torch.promote_types(gradients.dtype, torch.float32))
    sums[-1] = weight
    if weight:
        torch.mul(gradients.to(sums.dtype), weight, out=sums[:-1])
    else:
        sums.zero_()
    summed = dist.all_reduce(sums, async_op=True).get_future()
    return cast(
        torch.futures.Future[torch.Tensor],
        summed.then(lambda _: torch.div(sums[:-1], max(sums[-1].item(), 1), out=gradients)),
    )


def _make_equal(gang: Gang, parameters: Sequence[torch.Tensor]) -> None:
    """The shared seed misses lazy modules, weights that NumPy drew, and modules built inside the loop."""
    values = [parameter.detach() for parameter in parameters]
    digests = gang.all_gather(pack([value.contiguous() for value in values], "a parameter", {}))
    if any(digest != digests[0] for digest in digests):
        for value, first in zip(values, gang.broadcast(values), strict=True):
            value.data.copy_(first)


def _sparse_tables(module: torch.nn.Module) -> set[int]:
    """The ids of the weights that need no room in the dense exchange. Every rank finds the same ones."""
    tables = (
        each for each in module.modules() if isinstance(each, torch.nn.Embedding | torch.nn.EmbeddingBag)
    )
    return {id(table.weight) for table in tables if table.sparse}


def _sum(terms: list[torch.Tensor]) -> torch.Tensor:
    """In a fixed order, so that all ranks get the same bits. Only a dense sum can take both kinds."""
    total = reduce(torch.add, sorted(terms, key=lambda term: term.layout != torch.strided))
    return total.coalesce() if total.is_sparse else total


def _shaped_like(parameter: torch.Tensor, piece: torch.Tensor) -> torch.Tensor:
    if parameter.is_complex():
        piece = torch.from_numpy(piece.numpy().view(f"c{2 * piece.element_size()}"))
    return piece.view(parameter.shape)
