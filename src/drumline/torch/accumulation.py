"""Gives each accumulated batch its own share, though a rank's gradients are averaged with one weight.

Where a rank has more or fewer rows of a batch than the ranks' mean, what its gradient lacks is kept aside as
a debt. That is added only if the gradients turn out to be averaged batch by batch.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial, wraps
from types import SimpleNamespace
from typing import Any
from weakref import WeakValueDictionary

import torch
from torch import Tensor
from torch._C._functorch import is_functorch_wrapped_tensor
from torch._compile import _disable_dynamo
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook

from drumline.torch.graphs import Graph, timeline
from drumline.training.member.loop.gradient_weights import DEBT, GradientWeights, Scales, Weight

# Results of `autograd.grad` are kept until the loop adds them. Those past a parameter's limit are summed.
FEWEST_RESULTS, MOST_RESULTS, MOST_NUMBERS = 8, 64, 2**22
_hooked: set[int] = set()  # A pass may run within another.
_failed: list[float | None] = []  # `Scales.carried` of the running passes whose debts are unknown.
_debts: WeakValueDictionary[int, "Debt"] = (
    WeakValueDictionary()
)  # Also those that a restart has brought back.


class Debt(SimpleNamespace):
    """Checkpoints hold it, by this name."""

    amount: Tensor | None  # None if it is unknown.
    norm: float  # Of the gradient, after its last pass.
    left: Tensor | None = None  # A copy of it then, if it was dense.
    carried: float | None  # As in `Scales`.
    # Since `autograd.grad` returned: the gradient before, its results, and that batch's factor.
    handed_out: tuple[Any, ...] | None = None

    def __new__(cls, **_: Any) -> "Debt":
        debt = super().__new__(cls)
        _debts[id(debt)] = debt
        return debt


def follow_backward_passes() -> None:
    """PyTorch has no hook for the start of a pass."""
    backward, grad = torch.autograd.backward, torch.autograd.grad

    @wraps(backward)
    def weighed(tensors: Any, grad_tensors: Any = None, *arguments: Any, **options: Any) -> None:
        weights, run = GradientWeights.of_this_member, partial(backward, tensors, grad_tensors, *arguments)
        if not (weights and weights.begin_backward()):
            return run(**options)
        if not (timeline.begin_backward(weights) or _debts):
            return run(**options)
        _noting_debts(partial(run, **options), Graph(tensors, grad_tensors))

    @wraps(grad)
    def noted(outputs: Any, inputs: Any, *arguments: Any, **options: Any) -> Any:
        inputs = tuple(inputs) if isinstance(inputs, Iterator) else inputs
        results, weights = grad(outputs, inputs, *arguments, **options), GradientWeights.of_this_member
        if weights and not _hooked:
            _hand_out(weights, inputs if isinstance(inputs, list | tuple) else [inputs], results)
        return results

    torch.autograd.grad = _disable_dynamo(noted)
    torch.autograd.backward = _disable_dynamo(weighed)
    GradientWeights.on_batch.append(timeline.begin_batch)
    register_optimizer_step_post_hook(_after_step)


def has_debts() -> bool:
    return bool(_debts)


def scales_of(parameters: Iterable[Tensor]) -> Scales:
    for each in parameters if _debts else ():
        if (ratio := _follow(each)) and math.isfinite(ratio):
            return Scales(1 / ratio, vars(each)[DEBT].carried)
    return Scales()


def settle(parameter: Tensor, gradient: Tensor | None, weight: Weight) -> None:
    if weight.is_by_batch and gradient is not None and _follow(parameter):
        debt = vars(parameter)[DEBT]
        if debt.amount is None and debt.carried is None:
            raise ValueError(
                "the ranks have unequal rows in an accumulated batch, and the loop has combined too many "
                "results of autograd.grad to weigh it. Call backward, or add each result to .grad before "
                "you compute the next"
            )
        if (amount := debt.amount) is None:
            raise ValueError(
                "several batches' losses share one backward pass, and the ranks have unequal rows in one of "
                "them. To weigh that takes a second pass, which this model does not allow. Call backward "
                "for each batch"
            )
        with torch.no_grad():
            gradient.add_(amount)
    vars(parameter).pop(DEBT, None)


def _noting_debts(backward: Callable[[], None], graph: Graph) -> None:
    own = {id(each): each for each in graph.leaves if id(each) not in _hooked and each.requires_grad}
    for parameter in own.values():
        _follow(parameter)
    carried, amounts = graph.owed_by_earlier_losses(list(own.values()))
    outer = _failed[:]
    _failed.extend([carried] if amounts is None else [])
    for parameter, amount in amounts or ():
        _owe(parameter, amount, carried)
    for parameter in own.values() if _failed else ():
        _owe(parameter, None, _failed[0])
    hooks = [each.register_hook(partial(_on_gradient, each, timeline.factor)) for each in own.values()]  # type: ignore[no-untyped-call]
    _hooked.update(own)
    try:
        backward()
    finally:
        _hooked.difference_update(own)
        _failed[:] = outer
        for hook in hooks:
            hook.remove()
    for parameter in own.values():
        if debt := vars(parameter).get(DEBT):
            _note(debt, parameter.grad)


def _hand_out(weights: GradientWeights, inputs: Iterable[Any], results: Iterable[Any]) -> None:
    """The loop may add these results to the parameters' gradients."""
    pairs = [pair for pair in zip(inputs, results, strict=False) if _is_plain(*pair)]
    checks = ((id(each), partial(_was_added, each, _norm(each.grad))) for each, _ in pairs)
    if not (pairs and weights.begin_backward(checks) and (timeline.begin_backward(weights) or _debts)):
        return
    for parameter, result in pairs:
        debt = vars(parameter).get(DEBT)
        *earlier, factor = getattr(debt, "handed_out", None) or [None]
        if debt and factor == timeline.factor and debt.norm == _norm(parameter.grad):
            newest = result.detach() + (earlier.pop() if _are_full(earlier) else 0)
            debt.handed_out = *earlier, newest, factor
        elif _follow(parameter) or timeline.factor != 1:
            _owe(parameter, zeros := torch.zeros_like(parameter), None)
            debt = _note(vars(parameter)[DEBT], parameter.grad)
            debt.handed_out = (
                zeros if debt.left is None else debt.left,
                result.detach().clone(),
                timeline.factor,
            )


def _was_added(parameter: Tensor, norm: float) -> bool:
    return _norm(parameter.grad) not in (0, norm)


def _are_full(parts: list[Any]) -> bool:
    """The first is the earlier gradient."""
    return bool(len(parts) > min(max(FEWEST_RESULTS, MOST_NUMBERS // (parts[0].numel() or 1)), MOST_RESULTS))


def _is_plain(parameter: Any, result: Any) -> bool:
    return (
        type(parameter) is torch.nn.Parameter
        and type(result) is Tensor
        and not is_functorch_wrapped_tensor(result)  # Under `vmap`, it must not outlast the call.
        and parameter.is_floating_point()
        and (result.layout, result.shape) == (torch.strided, parameter.shape)
    )


def _on_gradient(parameter: Tensor, factor: float, gradient: Tensor | None) -> Tensor | None:
    if gradient is None or factor == 1:
        return None
    if not factor and gradient.layout == torch.strided:  # An empty batch may give NaN.
        gradient = gradient.nan_to_num(0, 0, 0)
    _owe(parameter, gradient.detach() * (factor - 1), None)
    return None if factor else gradient


def _owe(parameter: Tensor, amount: Tensor | None, carried: float | None) -> None:
    if debt := vars(parameter).get(DEBT):
        amount = None if amount is None or debt.amount is None else _sum(debt.amount, amount)
        carried = debt.carried if carried is None else carried
    vars(parameter)[DEBT] = Debt(amount=amount, norm=0.0, carried=carried)


def _sum(one: Tensor, other: Tensor) -> Tensor:
    return one + other if one.layout == torch.strided else other + one  # A dense one must come first.


def _follow(parameter: Tensor) -> float:
    """Mask and scale its debt as the loop has its gradient. Return that scale, or 0 without a debt."""
    if id(parameter) in _hooked:  # DDP averages within the pass.
        return DEBT in vars(parameter)
    if not (debt := vars(parameter).pop(DEBT, None)):
        return 0
    if isinstance(debt, tuple):  # As the first checkpoints of format 6 have it.
        debt = Debt(amount=debt[0], norm=debt[1], carried=None)
    earlier, debt = debt, _after_adding_by_hand(debt, parameter.grad) if debt.handed_out else debt
    is_scaled = debt is not earlier  # Its amount then fits the gradient as it is now.
    gradient, amount, before = parameter.grad, debt.amount, debt.norm
    if gradient is None or not (now := _norm(gradient)):
        return 0
    if now != before and debt.left is not None and amount is not None and gradient.layout == torch.strided:
        amount, before = amount.to_dense().where(gradient != 0, 0), _norm(debt.left[gradient != 0])
    ratio = now / before if 0 < before < math.inf else 0
    if ratio:
        amount = amount if is_scaled or ratio == 1 or amount is None else amount * ratio
        vars(parameter)[DEBT] = _note(Debt(amount=amount, carried=debt.carried), gradient)
    return ratio


def _note(debt: Debt, gradient: Tensor | None) -> Debt:
    debt.norm = _norm(gradient)
    debt.left = (
        gradient.detach().clone() if gradient is not None and gradient.layout == torch.strided else None
    )
    return debt


def _after_adding_by_hand(debt: Debt, gradient: Tensor | None) -> Debt:
    """Finds how much of the gradient is the earlier one, and how much is what the loop was given."""
    assert debt.handed_out
    *parts, factor = debt.handed_out
    if gradient is None or gradient.layout != torch.strided or debt.amount is None:
        return debt
    columns = torch.stack([each.detach().flatten().double() for each in (*parts, gradient)])
    if not (products := columns @ columns.T).isfinite().all():
        return debt
    shares = torch.linalg.pinv(products[:-1, :-1], rtol=1e-10) @ products[:-1, -1]
    rest = products[1:-1, 1:-1]
    if torch.linalg.matrix_rank(products[:-1, :-1], rtol=1e-10) == torch.linalg.matrix_rank(rest, rtol=1e-10):
        shares[0] = 1  # The results could make up the earlier gradient too, as for a single number.
        shares[1:] = torch.linalg.pinv(rest, rtol=1e-10) @ (products[1:-1, -1] - products[1:-1, 0])
    if (columns[-1] - shares @ columns[:-1]).norm() > 0.01 * columns[-1].norm():
        return Debt(amount=None, norm=_norm(gradient), carried=debt.carried) if _are_full(parts) else debt
    old, added = shares[0].item(), (shares[1:] @ columns[1:-1]).view(gradient.shape).to(gradient.dtype)
    amount = debt.amount * old + added * (factor - 1)
    return Debt(amount=amount, norm=_norm(gradient) / (old if old > 0 else 1), carried=debt.carried)


def _norm(gradient: Tensor | None) -> float:
    if gradient is None:
        return 0
    values = gradient.detach()
    if values.layout != torch.strided:
        values = values.to_sparse_coo().coalesce().values()  # type: ignore[no-untyped-call]
    return values.abs().sum(dtype=torch.float64).item()


def _after_step(optimiser: Optimizer, *_: object) -> None:
    """A step on gradients that were not averaged by rows ends an accumulation too."""
    for group in optimiser.param_groups if _debts else ():
        for parameter in group["params"]:
            vars(parameter).pop(DEBT, None)
