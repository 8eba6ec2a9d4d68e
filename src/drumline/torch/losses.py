"""What a loss is a mean by, where a hook averages its gradients: rows, class weights or tokens.

PyTorch's graph holds each mean's divisor. If the loss has no one divisor, the user must say what is meant.
"""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, SupportsFloat

import torch
from torch._compile import _disable_dynamo

from drumline.torch.weights import checked
from drumline.training.member.handle import Gang

_MEAN = 1  # Of a loss's `reduction`.
_ADVICE = (
    "Wrap each mean in drumline.torch.mean_by(gang, mean, weight), where `weight` is what this rank has "
    "divided by, such as gang.batch_rows or mask.sum(). A Lightning module's gang is self.trainer.gang"
)
Divisors = list[float] | None  # None if code that cannot be read has made one.


class _Pass:
    """The newest backward pass."""

    divisors: Divisors = None
    weight: float | None = None  # Once the ranks have compared their divisors.
    stated_in = -1  # The step that last called `mean_by`.


@_disable_dynamo
def mean_by(gang: Gang, mean: torch.Tensor, weight: SupportsFloat) -> torch.Tensor:
    """Scale a mean by `weight`, so that averaging by rows gives the mean over all ranks. A collective call.

    It changes nothing outside a training batch.
    """
    rows = gang.batch_rows
    if rows is None or gang.size == 1 or gang._steps.is_validating:
        return mean
    own, _Pass.stated_in = checked(weight) if rows else 0, gang.step
    all_rows, total = gang.all_reduce(torch.tensor([rows, own], dtype=torch.float64).numpy())
    if own:
        return mean * float(own * all_rows / (total * rows))
    if mean.grad_fn:  # It has divided by zero.
        mean.grad_fn.register_hook(lambda made, _: tuple(g if g is None else g.nan_to_num() for g in made))
    return mean.nan_to_num() * 0


@functools.cache
def read_each_loss() -> None:
    """A hook is called too late, when the graph has dropped its divisors. The pass itself is not changed."""
    backward: Callable[..., None] = torch.autograd.backward

    @_disable_dynamo
    @functools.wraps(backward)
    def read_first(tensors: Any, *arguments: Any, **options: Any) -> None:
        if torch._C._current_graph_task_id() == -1:  # A checkpointed block makes a pass within the pass.
            read(tensors if isinstance(tensors, Sequence) else [tensors])
        backward(tensors, *arguments, **options)

    torch.autograd.backward = read_first


def read(losses: Sequence[Any]) -> None:
    with torch.no_grad():
        found = [each for loss in losses if getattr(loss, "grad_fn", None) for each in _divisors_in(loss)]
    _Pass.divisors, _Pass.weight = (
        None if None in found else [each for each in found if each is not None],
        None,
    )


def rows_worth(gang: Gang) -> float:
    """This rank's part of all ranks' rows, by the divisors of the newest pass. A collective call."""
    rows = gang.batch_rows or 0
    # Earlier releases counted rows, and their runs keep their bits.
    if gang.size == 1 or _Pass.stated_in == gang.step or gang._tracker.began_in < 7:
        return rows
    if _Pass.weight is None:
        _Pass.weight = weights_of(gang.all_gather((rows, _Pass.divisors)))[gang.rank]
        if _Pass.weight != rows and gang._steps.tables.all:
            raise ValueError(
                f"a table weighs each rank by its rows, and this loss is no mean by rows. {_ADVICE}"
            )
    return _Pass.weight


def weights_of(ranks: Sequence[tuple[int, Divisors]]) -> list[float]:
    """Given each rank's rows and divisors. The weights add up to the rows."""
    rows = [float(count) for count, _ in ranks]
    if any(count and divisors is None for count, divisors in ranks):
        raise ValueError(
            f"this loss comes from compiled or custom code, which hides what it is a mean by. {_ADVICE}"
        )
    counted = {(count, tuple(divisors)) for count, divisors in ranks if count and divisors}
    firsts = [divisors[0] if count and divisors else 0 for count, divisors in ranks]
    most = max((divisors for _, divisors in counted), default=())
    if (
        any(firsts)
        and all(divisors or not count for count, divisors in ranks)
        and all(_is_multiple(divisors, most) for _, divisors in counted)
    ):
        return rows if _is_multiple(firsts, rows) else [each * sum(rows) / sum(firsts) for each in firsts]
    for count, divisors in counted:
        for each in set(divisors):  # It is a mean by rows, or the same for any rows, as a penalty is.
            if not (
                all(_has(theirs, each * other / count) for other, theirs in counted)
                or all(_has(theirs, each) for _, theirs in counted)
            ):
                raise ValueError(
                    "this loss has means by different things, such as class weights, tokens and rows, so no "
                    f"one weight is right for a rank. {_ADVICE}"
                )
    return rows


def _is_multiple(some: Sequence[float], others: Sequence[float]) -> bool:
    factor = sum(some) / (sum(others) or 1)
    return len(some) == len(others) and all(_has([a], b * factor) for a, b in zip(some, others, strict=True))


def _has(divisors: Sequence[float], wanted: float) -> bool:
    return any(math.isclose(each, wanted, rel_tol=1e-5) for each in divisors)


def _divisors_in(loss: torch.Tensor) -> Iterator[float | None]:
    """For each sum of many numbers, by how much the loss divides it. It passes over other functions."""
    edges, seen = [(loss.grad_fn, loss.output_nr, 1.0)] * (loss.numel() == 1), set()
    while edges:
        node: Any
        node, output, divisor = edge = edges.pop()
        if edge in seen:
            continue
        seen.add(edge)
        name, inputs = node.name(), [each for each in node.next_functions if each[0] is not None]
        sizes = [math.prod(each._input_metadata[at].shape) for each, at in inputs]
        is_mean = name.startswith("Mean") or getattr(node, "_saved_reduction", None) == _MEAN
        if name == "_DDPSinkBackward":
            edges += [(*each, divisor) for each in [node.next_functions[output]] if each[0] is not None]
        elif isinstance(node, torch.autograd.function.BackwardCFunction):
            yield None
        elif is_mean and hasattr(node, "_saved_total_weight"):
            yield divisor * float(node._saved_total_weight)
        elif is_mean or name.startswith("Sum") or hasattr(node, "_saved_reduction"):
            divisor *= sizes[0] if is_mean else 1
            if inputs[0][0].name().startswith("Stack") and len(inputs[0][0].next_functions) == sizes[0]:
                edges.append((*inputs[0], divisor))
            else:
                yield divisor
        elif all(size == 1 for size in sizes):
            edges += [(*each, divisor * more) for each, more in _through(node) if more != math.inf]


def _through(node: Any) -> Iterator[tuple[tuple[Any, int], float]]:
    """Each input of an operation on single numbers, with the constant by which that divides it."""
    name, inputs = node.name(), node.next_functions
    is_constant = (
        name.startswith(("MulBackward", "DivBackward")) and sum(each is not None for each, _ in inputs) == 1
    )
    for at, each in enumerate(inputs):
        if each[0] is None:
            continue
        if not is_constant or (at and name.startswith("Div")):
            yield each, 1
        else:
            constant = abs(float(node._saved_self if at else node._saved_other))
            yield each, constant if name.startswith("Div") else 1 / constant if constant else math.inf
