"""Gradients through `gang.map_reduce`."""

from collections.abc import Callable
from functools import cache
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.weak import WeakIdKeyDictionary

from drumline.errors import GangFailedError
from drumline.torch.flat import flat_size, flat_type, flatten, unflatten
from drumline.training.member.handle import Gang
from drumline.training.member.loop.epoch import Batch


def shared_backward(
    gang: Gang,
    module: torch.nn.Module,
    loss: Callable[[Batch], torch.Tensor],
    batch: Batch,
    piece_rows: int = 512,
) -> float:
    """Set each `.grad` to the gradient of the mean loss over all ranks' rows, and return that loss.

    `loss(rows)` is the mean over some rows, and has the limits of `gang.map_reduce`'s function. A parameter
    that no piece used gets `None`, and a sparse gradient is made dense.
    """
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    idle = _stepped_without_gradient()
    for parameter in parameters if idle else ():
        idle.pop(parameter, None)
    ends, dtype = list(accumulate(map(flat_size, parameters), initial=0)), flat_type(parameters)

    def sums_of(rows: Batch) -> np.ndarray:
        """The gradients times the rows, a count for each parameter, the loss times the rows, and the rows."""
        sums = np.zeros(ends[-1] + len(parameters) + 2, dtype)
        if count := len(next(iter(rows.values()))):
            mean = loss(rows)
            gradients = _gradients(mean, parameters)
            *spans, rest = np.split(sums, ends[1:])
            for parameter, gradient, span in zip(parameters, gradients, spans, strict=True):
                if gradient is not None:
                    flatten(parameter, gradient.to_dense(), count, span)
            rest[:] = [*(each is not None for each in gradients), mean.item() * count, count]
        return sums

    sums_of.__wrapped__ = loss  # type: ignore[attr-defined]
    # Another mode runs other code, such as batch normalisation's update, so it is checked anew.
    vars(sums_of)["drumline_mode"] = bytes(each.training for each in module.modules()).hex()
    gang.adapter.share_parameters(module, torch.nn.Module.named_parameters)
    sums = gang.map_reduce(sums_of, batch, piece_rows)
    sums /= max(sums[-1], 1)
    *spans, uses = np.split(sums, ends[1:])
    for parameter, span, is_used in zip(parameters, spans, uses.tolist(), strict=False):
        parameter.grad = unflatten(parameter, span) if is_used else None
    return float(sums[-2])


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
