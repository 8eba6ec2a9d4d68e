"""Gives each accumulated batch its own share, though a rank's gradients are averaged with one weight.

That weight is its first pass's. The gradients of a later one are scaled as they arrive, if the rank has
another share of its rows. Only parameters that are averaged by rows may be touched: see journal/bugs.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial, wraps
from typing import Any

import torch
from torch import Tensor
from torch._compile import _disable_dynamo
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook
from torch.utils.weak import WeakIdKeyDictionary

from drumline.training.member.loop.gradient_weights import GradientWeights

_BY_ROWS = "_is_averaged_by_rows"  # As a parameter's attribute, it is carried across a restart.
_hooked: set[int] = set()  # A pass may run within another.
_debts: Any = WeakIdKeyDictionary()


@dataclass
class _Debt:
    """What a gradient lacks, in case its parameter turns out to be averaged by rows."""

    amount: Tensor
    gradient: Tensor | None = None
    version: int = 0
    is_spoilt: bool = False


def follow_backward_passes() -> None:
    """PyTorch has no hook for the start of a pass."""
    backward = torch.autograd.backward

    @wraps(backward)
    def weighed(tensors: Any, *arguments: Any, **options: Any) -> None:
        weights = GradientWeights.of_this_member
        if not weights or ((factor := weights.begin_backward()) == 1 and not _debts):
            return backward(tensors, *arguments, **options)
        _scaling(partial(backward, tensors, *arguments, **options), _leaves(tensors), factor)
        weights.has_debts = bool(_debts)

    torch.autograd.backward = _disable_dynamo(weighed)
    register_optimizer_step_post_hook(_after_step)


def count_by_rows(parameters: Iterable[Tensor], weights: GradientWeights) -> None:
    """These are averaged by rows from now on, the gradients that they already have included."""
    for parameter in (each for each in parameters if _BY_ROWS not in vars(each)):
        vars(parameter)[_BY_ROWS] = True
        debt = _debt_of(parameter)
        if (debt and debt.is_spoilt) or (weights.has_lost_debts and parameter.grad is not None):
            raise RuntimeError(
                "these gradients were accumulated over batches of uneven lengths, and were changed or "
                "restored before their first averaging, so the batches can no longer be weighed. Call "
                "average_gradients(gang, model) once above the loop too"
            )
        if debt and parameter.grad is not None:
            parameter.grad.detach().add_(_debts.pop(parameter).amount)


def _scaling(backward: Callable[[], None], leaves: list[Tensor], factor: float) -> None:
    for parameter in list(_debts) if not _hooked else ():
        _debt_of(parameter)
    own = {id(each): each for each in leaves if id(each) not in _hooked}
    hooks = [each.register_hook(partial(_scale, each, factor)) for each in own.values()]  # type: ignore[no-untyped-call]
    _hooked.update(own)
    try:
        backward()
    finally:
        _hooked.difference_update(own)
        for hook in hooks:
            hook.remove()
    for parameter, debt in list(_debts.items()):
        if parameter.grad is not None:
            debt.gradient, debt.version = parameter.grad, parameter.grad._version


def _scale(parameter: Tensor, factor: float, gradient: Tensor | None) -> Tensor | None:
    if gradient is None or factor == 1:
        return None
    if _BY_ROWS in vars(parameter):
        return gradient * factor if factor else torch.zeros_like(gradient)  # An empty batch may give NaN.
    amount = gradient.detach() * (factor - 1)
    if debt := _debts.get(parameter):
        debt.amount += amount
    else:
        _debts[parameter] = _Debt(amount)
    return None


def _debt_of(parameter: Tensor) -> _Debt | None:
    """It goes with a gradient that has been dropped or zeroed, and cannot follow any other change."""
    debt: _Debt | None = _debts.get(parameter)
    now = parameter.grad
    if debt and not (now is not None and now is debt.gradient and now._version == debt.version):
        if now is None or not now.to_dense().any():
            del _debts[parameter]
            return None
        debt.is_spoilt = True
    return debt


def _leaves(tensors: Any) -> list[Tensor]:
    roots = [tensors] if isinstance(tensors, Tensor | torch.autograd.graph.GradientEdge) else tensors
    pending = [each.grad_fn if isinstance(each, Tensor) else each.node for each in roots]
    nodes: dict[Any, None] = {}
    while pending:
        if (node := pending.pop()) is not None and node not in nodes:
            nodes[node] = None
            pending += (each for each, _ in node.next_functions)
    return [node.variable for node in nodes if node.name() == "torch::autograd::AccumulateGrad"]


def _after_step(optimiser: Optimizer, *_: object) -> None:
    """A step that a rank takes by itself ends an accumulation too."""
    if (weights := GradientWeights.of_this_member) and weights.first:
        parameters = (each for group in optimiser.param_groups for each in group["params"])
        if any(_BY_ROWS in vars(each) for each in parameters):
            weights.end_accumulation()
