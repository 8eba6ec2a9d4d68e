"""Gives each accumulated batch its own share, though a rank's gradients are averaged with one weight.

That weight is its first pass's. If the rank has another share of a later batch, the difference is kept aside
until the gradients turn out to be averaged by rows. DDP averages within the pass, and gets it at once.
"""

import math
from collections.abc import Callable, Iterable
from functools import partial, wraps
from typing import Any

import torch
from torch import Tensor
from torch._compile import _disable_dynamo
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook
from torch.utils.weak import WeakIdKeyDictionary

from drumline.training.member.loop.gradient_weights import GradientWeights

# What a gradient lacks, its norm after the last pass, and the number of the accumulation. As a parameter's
# attribute, it is carried across a restart.
_DEBT = "_gradient_lacks"
_hooked: set[int] = set()  # A pass may run within another.
_at_once: Any = WeakIdKeyDictionary()


def follow_backward_passes() -> None:
    """PyTorch has no hook for the start of a pass."""
    backward = torch.autograd.backward

    @wraps(backward)
    def weighed(tensors: Any, *arguments: Any, **options: Any) -> None:
        weights = GradientWeights.of_this_member
        if not weights or ((factor := weights.begin_backward()) == 1 and not weights.has_debts):
            return backward(tensors, *arguments, **options)
        weights.has_debts = True
        _scaling(partial(backward, tensors, *arguments, **options), _leaves(tensors), factor, weights.serial)

    torch.autograd.backward = _disable_dynamo(weighed)
    register_optimizer_step_post_hook(_after_step)


def scale_at_once(parameters: Iterable[Tensor]) -> None:
    _at_once.update((each, None) for each in parameters)


def divisor_of(parameters: Iterable[Tensor], serial: int) -> float | None:
    """By which the loop has divided the gradients since their last pass, if any has a debt."""
    ratios = (_follow(each, serial) for each in parameters)
    return next((1 / ratio for ratio in ratios if ratio and math.isfinite(ratio)), None)


def settle(parameters: Iterable[Tensor], weights: GradientWeights) -> None:
    for parameter in parameters:
        if _follow(parameter, weights.serial) and parameter.grad is not None:
            amount, *_ = vars(parameter).pop(_DEBT)
            if weights.is_by_batch:
                parameter.grad.detach().add_(amount)


def _scaling(backward: Callable[[], None], leaves: list[Tensor], factor: float, serial: int) -> None:
    own = {id(each): each for each in leaves if id(each) not in _hooked}
    for parameter in own.values():
        _follow(parameter, serial)
    hooks = [each.register_hook(partial(_scale, each, factor, serial)) for each in own.values()]  # type: ignore[no-untyped-call]
    _hooked.update(own)
    try:
        backward()
    finally:
        _hooked.difference_update(own)
        for hook in hooks:
            hook.remove()
    for parameter in own.values():
        if debt := vars(parameter).get(_DEBT):
            vars(parameter)[_DEBT] = debt[0], _norm(parameter.grad), serial


def _scale(parameter: Tensor, factor: float, serial: int, gradient: Tensor | None) -> Tensor | None:
    if gradient is None or factor == 1:
        return None
    if not factor:  # An empty batch may give NaN.
        return torch.zeros_like(gradient) if parameter in _at_once else None
    if parameter in _at_once:
        return gradient * factor
    amount, debt = gradient.detach() * (factor - 1), vars(parameter).get(_DEBT)
    vars(parameter)[_DEBT] = (debt[0] + amount if debt else amount), 0.0, serial
    return None


def _follow(parameter: Tensor, serial: int) -> float:
    """Scale its debt as the loop has scaled its gradient, and return that ratio. With 0, it has no debt."""
    if not (debt := vars(parameter).pop(_DEBT, None)):
        return 0
    amount, norm, its_serial = debt
    ratio: float = _norm(parameter.grad) / norm if norm and its_serial == serial else 0
    if ratio:
        vars(parameter)[_DEBT] = debt if ratio == 1 else (amount * ratio, _norm(parameter.grad), serial)
    return ratio


def _norm(gradient: Tensor | None) -> float:
    if gradient is None:
        return 0
    values = gradient.detach().coalesce().values() if gradient.is_sparse else gradient.detach()
    return values.abs().sum(dtype=torch.float64).item()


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
    """A step on gradients that were not averaged by rows ends an accumulation too."""
    if (weights := GradientWeights.of_this_member) and weights.first and (weights.has_debts or _at_once):
        for parameter in (each for group in optimiser.param_groups for each in group["params"]):
            if vars(parameter).pop(_DEBT, None) or parameter in _at_once:
                weights.end_accumulation()
