"""Gradients through `gang.map_reduce`."""

import zlib
from collections.abc import Callable
from functools import cache
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.weak import WeakIdKeyDictionary

from drumline.errors import GangFailedError
from drumline.torch import losses
from drumline.torch.flat import flat_size, flat_type, flatten, unflatten
from drumline.training.member.handle import Gang
from drumline.training.member.loop.epoch import Batch

_GROUPS, _BITS = 5, 24


def shared_backward(
    gang: Gang,
    module: torch.nn.Module,
    loss: Callable[[Batch], torch.Tensor],
    batch: Batch,
    piece_rows: int = 512,
) -> float:
    """Set each `.grad` to the gradient of the mean loss over all ranks' rows, and return that loss.

    `loss(rows)` is the mean over some rows, or what `mean_by` returns for another mean. It has the limits of
    `gang.map_reduce`'s function. A parameter that no piece used gets `None`, and a sparse gradient is made
    dense.
    """
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    idle = _stepped_without_gradient()
    for parameter in parameters if idle else ():
        idle.pop(parameter, None)
    ends, dtype = list(accumulate(map(flat_size, parameters), initial=0)), flat_type(parameters)
    is_one_piece = gang.size == 1 and len(next(iter(batch.values()))) <= piece_rows
    is_checked = not is_one_piece and gang.adapter.tracker.began_in >= 8
    spare = is_checked * _GROUPS * (1 + 2 * _BITS)

    def sums_of(rows: Batch) -> np.ndarray:
        """The weighted gradients, a count for each parameter, the divisors, the loss and its weight."""
        sums = np.zeros(ends[-1] + len(parameters) + spare + 2, dtype)
        if count := len(next(iter(rows.values()))):
            mean, stated = _loss_and_weight(loss, rows)
            *spans, uses, shown, totals = np.split(sums, [*ends[1:], ends[-1] + len(parameters), -2])
            if is_checked and stated is None:
                _show_divisors(mean, count, shown.reshape(_GROUPS, -1))
            if weight := count if stated is None else stated:
                gradients = _gradients(mean, parameters)
                for parameter, gradient, span in zip(parameters, gradients, spans, strict=True):
                    if gradient is not None:
                        flatten(parameter, gradient.to_dense(), weight, span)
                uses[:], totals[:] = [each is not None for each in gradients], (mean.item() * weight, weight)
        return sums

    sums_of.__wrapped__ = loss  # type: ignore[attr-defined]
    # Another mode runs other code, such as batch normalisation's update, so it is checked anew.
    vars(sums_of)["drumline_mode"] = bytes(each.training for each in module.modules()).hex()
    gang.adapter.share_parameters(module, torch.nn.Module.named_parameters)
    sums = gang.map_reduce(sums_of, batch, piece_rows)
    for pieces, *bits in sums[-2 - spare : -2].reshape(-1, 1 + 2 * _BITS).real.tolist():
        if {*bits[:_BITS]} <= {0, pieces} and not {*bits[_BITS:]} <= {0, pieces}:
            losses.refuse("another number in each of two like pieces", "mask.sum()")
    sums /= sums[-1] or 1
    *spans, uses = np.split(sums, ends[1:])
    for parameter, span, is_used in zip(parameters, spans, uses.tolist(), strict=False):
        parameter.grad = unflatten(parameter, span) if is_used else None
    return float(sums[-2])


def _loss_and_weight(loss: Callable[[Batch], torch.Tensor], rows: Batch) -> tuple[torch.Tensor, float | None]:
    """With the weight that `mean_by` has stated, if any."""
    losses.piece.stated = stated = list[tuple[torch.Tensor, float]]()
    try:
        mean = loss(rows)
    finally:
        losses.piece.stated = None
    if stated and [id(each) for each, _ in stated] != [id(mean)]:
        raise ValueError(
            "under shared_backward a loss has one weight, so return just what one call of mean_by gives. For "
            "means with several divisors, use backward and average_gradients"
        )
    return mean, stated[0][1] if stated else None


def _show_divisors(mean: torch.Tensor, rows: int, groups: np.ndarray) -> None:
    """As `losses.compare` has it, in a form that can be added up.

    A group counts its pieces, and the bits of their kinds and of their divisors. One kind has equal divisors.
    """
    losses.refuse_evident(found := list(losses.divisors_of(mean).elements()))
    texts, numbers = (
        sorted(each for each in found if (type(each) is str) == is_text) for is_text in (True, False)
    )
    for group, kind, own in (-1, len(texts), texts), (rows % (_GROUPS - 1), (rows, len(numbers)), numbers):
        digests = b"".join(zlib.crc32(repr(each).encode()).to_bytes(4)[: _BITS // 8] for each in (kind, own))
        groups[group] = 1, *np.unpackbits(np.frombuffer(digests, np.uint8))


def _gradients(loss: torch.Tensor, parameters: list[torch.nn.Parameter]) -> Any:
    others = [each for each in _stepped_without_gradient() if each.requires_grad]
    gradients = torch.autograd.grad(loss, parameters + others, allow_unused=True)
    for other, gradient in zip(others, gradients[len(parameters) :], strict=True):
        if gradient is not None:
            raise GangFailedError(
                f"the loss uses a parameter of shape {tuple(other.shape)} that an optimiser holds, but it is "
                "not in the module given to shared_backward, and would never be trained. Pass a module that "
                "has it, such as nn.ModuleList([model, head]), or freeze it with requires_grad_(False)"
            )
    return gradients[: len(parameters)]


@cache
def _stepped_without_gradient() -> Any:
    """A set that the optimisers add to from now on."""
    found = WeakIdKeyDictionary()

    def note(optimiser: torch.optim.Optimizer, *_: object) -> None:
        for group in optimiser.param_groups:
            found.update((each, None) for each in group["params"] if each.requires_grad and each.grad is None)

    register_optimizer_step_post_hook(note)
    return found
