"""A rank's weight is what the loop states, or else its rows. A loss's graph may refuse that, and no more."""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from typing import Any, SupportsFloat, cast

import torch
from torch._compile import _disable_dynamo

from drumline.torch.weights import checked
from drumline.training.member.handle import Gang, running

READ_STEPS = 8  # Ranks' counts can agree by chance in one. Later steps cost nothing, and are never refused.
_STATED = "drumline: stated"  # In the metadata of what `mean_by` returns.
_BY_CLASS = -1.0  # Stands for a sum of class weights, which a batch without the rare class would not show.
_MEAN = 1  # Of a loss's `reduction`.
_LINEAR = "MeanBackward", "SumBackward", "MulBackward", "DivBackward", "NegBackward", "StackBackward"

# The divisors of this step's losses since the last averaging. A new replica would lack an earlier step's.
_shown: dict[int, Counter[float]] = {}


@_disable_dynamo
def mean_by(gang: Gang, mean: torch.Tensor, weight: SupportsFloat) -> torch.Tensor:
    """Scale a mean by `weight`, so that averaging by rows gives the mean over all ranks. A collective call.

    It changes nothing outside a training batch.
    """
    rows = gang.batch_rows
    if rows is None or gang.size == 1 or gang.adapter.is_validating:
        return mean
    own = checked(weight) if rows else 0
    all_rows, total = gang.all_reduce(torch.tensor([rows, own], dtype=torch.float64).numpy())
    if mean.grad_fn and not own:  # It has divided by zero.
        mean.grad_fn.register_hook(lambda made, _: tuple(g if g is None else g.nan_to_num() for g in made))
    scaled = mean * float(own * all_rows / (total * rows)) if own else mean.nan_to_num() * 0
    if scaled.grad_fn:
        cast(Any, scaled.grad_fn).metadata[_STATED] = True
    return scaled


def refuse_other_means(gang: Gang, is_first: bool, is_stated: bool = False) -> None:
    """Before an averaging by rows. A collective call in a run's first steps and its first averaging."""
    # A run that an earlier release began goes on as it did.
    if gang.size > 1 and (is_first or gang.step < READ_STEPS) and gang.adapter.tracker.began_in >= 7:
        own = _shown.pop(gang.step, Counter())
        compare(gang.all_gather((gang.batch_rows or 0, [] if is_stated else [*own.elements()])))


def compare(ranks: Sequence[tuple[int, list[float]]]) -> None:
    """Ranks with equal rows have equal divisors in a mean by rows, though one may have further terms."""
    alike = defaultdict(list)
    for rows, shown in ranks:
        alike[rows].append(Counter(shown))
    for rows, each in alike.items():
        if any(_BY_CLASS in divisors for divisors in each):
            _refuse("the sum of its rows' class weights", "class_weights[target].sum()")
        for some, more in pairwise(sorted(each, key=Counter.total)):
            if not some <= more:
                shown_by = f"{min(some - more):g} on one rank of {rows} rows, and by {min(more - some):g}"
                _refuse(f"{shown_by} on another", "mask.sum()")


def _refuse(divisor: str, example: str) -> None:
    raise ValueError(
        f"each rank counts by its rows, but this loss divides by {divisor}, so the model would depend on "
        f"`workers`. State what each such mean divides by, as in `loss = drumline.torch.mean_by(gang, loss, "
        f"{example})`, or give gang.batch_rows there to count rows. A Lightning module's gang is "
        "self.trainer.gang"
    )


def divisors_of(loss: torch.Tensor) -> Counter[float]:
    with torch.no_grad():
        return Counter(each for each in _divisors_in(loss.grad_fn, loss.output_nr) if not math.isnan(each))


def _divisors_in(*first: Any) -> Iterator[float]:
    """It follows the operations on single numbers, and the scalings just inside a sum or a mean."""
    edges: list[Any] = [first]
    seen = set()
    while edges:
        node, output = edge = edges.pop()
        if node is None or edge in seen or _STATED in node.metadata:
            continue
        seen.add(edge)
        name, inputs = node.name(), [each for each in node.next_functions if each[0] is not None]
        if name == "_DDPSinkBackward":
            edges.append(node.next_functions[output])
        elif not inputs or isinstance(node, torch.autograd.function.BackwardCFunction):
            continue
        elif hasattr(node, "_saved_reduction"):
            if node._saved_reduction == _MEAN:
                yield (
                    _divisor_of_loss(node)
                    if hasattr(type(node), "_saved_total_weight")
                    else _size(*inputs[0])
                )
        elif (is_single := _size(*edge) == 1) or name.startswith(_LINEAR):
            if is_single and name.startswith("MeanBackward"):
                yield _size(*inputs[0])
            elif name == "DivBackward0" and node.next_functions[1][0] is None:
                divisor = _saved(node, "other")
                if divisor is not None and divisor.dim() == 0:
                    yield float(divisor.abs())
            if is_single or len(inputs) == 1 or name.startswith("Stack"):
                edges += inputs


def _divisor_of_loss(node: Any) -> float:
    weights, total = _saved(node, "weight"), _saved(node, "total_weight")
    if weights is not None and weights.min() != weights.max():
        return _BY_CLASS
    return math.nan if total is None else float(total)


def _saved(node: Any, name: str) -> torch.Tensor | None:
    """None if it would have to be unpacked, which runs a checkpointed block again."""
    if getattr(node, f"_raw_saved_{name}").unpack_hook or (value := getattr(node, f"_saved_{name}")) is None:
        return None
    return torch.as_tensor(value)


def _size(node: Any, output: int) -> int:
    return math.prod(node._input_metadata[output].shape)


def _is_read(gang: Gang) -> bool:
    steps, is_nested = gang.adapter, torch._C._current_graph_task_id() != -1
    if not steps.batch_rows or gang.size == 1 or steps.is_validating or is_nested:
        return False
    return gang.step < READ_STEPS or steps.tracker.gradient_weights.is_in_first_accumulation


def _reading_first(backward: Callable[..., None]) -> Callable[..., None]:
    """An averaging comes too late, when the graph has dropped its divisors. The pass is not changed."""

    @_disable_dynamo
    @functools.wraps(backward)
    def read_first(tensors: Any, *arguments: Any, **options: Any) -> None:
        for gang in filter(_is_read, running):
            own = _shown.get(gang.step, Counter())
            for loss in tensors if isinstance(tensors, Sequence) else [tensors]:
                if isinstance(loss, torch.Tensor) and loss.numel() == 1:
                    own |= divisors_of(loss)
            _shown.clear()
            _shown[gang.step] = own
        backward(tensors, *arguments, **options)

    return read_first


torch.autograd.backward = _reading_first(torch.autograd.backward)
