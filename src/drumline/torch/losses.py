"""A rank's weight is what the loop states, or else its rows. A loss's graph may refuse that, and no more."""

import contextlib
import ctypes
import functools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from typing import Any, SupportsFloat, cast

import numpy as np
import torch
from torch._compile import _disable_dynamo

from drumline.torch.weights import checked
from drumline.training.member.handle import Gang, running

NO_BITS = np.zeros(0, np.float32)
MOST_BATCHES = 1024  # Kept for the next averaging, which a loop that averages by itself never makes.
_STATED = "drumline: stated"  # In the metadata of what `mean_by` returns.
# A batch without the rare class would not show that sum as a number.
_BY_CLASS = "the sum of its rows' class weights"
_MEAN = 1  # Of a loss's `reduction`.
_LINEAR = "MeanBackward", "SumBackward", "MulBackward", "DivBackward", "NegBackward", "StackBackward"

Divisor = float | str  # A text is one that the number of rows has no part in.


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


@contextlib.contextmanager
def refusing_other_means(gang: Gang, is_stated: bool = False) -> Iterator[np.ndarray]:
    """Around an averaging, whose sum adds up the yielded bits in place. A collective call.

    They are a digest of the divisors since the last averaging, so only ranks that differ need to send more.
    """
    if not _is_checked(gang):
        yield NO_BITS
        return
    weights = gang.adapter.tracker.gradient_weights
    own, weights.divisors = ({} if is_stated else weights.divisors or {}), {}
    # In a first averaging, what was read depends on when this module was imported. No sum may show that.
    is_first = weights.is_first(gang.step)
    digest = 1 if is_first else zlib.crc32(repr({step: own[step][1] for step in own}).encode()) | 1
    yield (bits := np.unpackbits(np.frombuffer(digest.to_bytes(4), np.uint8)).astype(np.float32))
    if is_first or (bits % gang.size).any():
        ranks = gang.all_gather(own)
        for step in sorted({step for each in ranks for step in each}):
            compare([each[step] for each in ranks if step in each])


def compare(ranks: Sequence[tuple[int, list[Divisor]]]) -> None:
    """Ranks with equal rows have equal divisors in a mean by rows, though one may have further terms."""
    alike: dict[str, list[Counter[Any]]] = defaultdict(list)
    for rows, shown in ranks:
        if _BY_CLASS in shown:
            _refuse(_BY_CLASS, "class_weights[target].sum()")
        alike[f"one rank of {rows} rows"].append(Counter(each for each in shown if type(each) is not str))
        alike["one rank"].append(Counter(each for each in shown if type(each) is str))
    for rank, each in alike.items():
        for some, more in pairwise(sorted(each, key=Counter.total)):
            if not some <= more:
                one, other = (str(min(only)).removesuffix(".0") for only in (some - more, more - some))
                _refuse(f"{one} on {rank}, and by {other} on another", "mask.sum()")


def _refuse(divisor: str, example: str) -> None:
    raise ValueError(
        f"each rank counts by its rows, but this loss divides by {divisor}, so the model would depend on "
        f"`workers`. State what each such mean divides by, as in `loss = drumline.torch.mean_by(gang, loss, "
        f"{example})`, or give gang.batch_rows there to count rows. A Lightning module's gang is "
        "self.trainer.gang"
    )


def divisors_of(loss: torch.Tensor) -> Counter[Divisor]:
    with torch.no_grad():
        found = _divisors_in(loss.grad_fn, loss.output_nr)
        return Counter(each for each in found if isinstance(each, str) or not math.isnan(each))


def _divisors_in(*first: Any) -> Iterator[Divisor]:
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
                has_classes = hasattr(type(node), "_saved_total_weight")
                yield from _divisors_of_classes(node) if has_classes else [_size(*inputs[0])]
        elif (is_single := _size(*edge) == 1) or name.startswith(_LINEAR):
            if is_single and name.startswith("MeanBackward"):
                yield _size(*inputs[0])
            elif name == "DivBackward0" and node.next_functions[1][0] is None:
                divisor = _saved(node, "other")
                if divisor is not None and divisor.dim() == 0:
                    yield float(divisor.abs())
            if is_single or len(inputs) == 1 or name.startswith("Stack"):
                edges += inputs


def _divisors_of_classes(node: Any) -> Iterator[Divisor]:
    if (weights := _saved(node, "weight")) is not None and weights.min() != weights.max():
        yield _BY_CLASS
    if (total := _saved(node, "total_weight")) is not None:
        yield float(total)
    if (target := _saved(node, "target")) is not None and target.numel():
        ignored = ctypes.c_int64(node._saved_ignore_index).value  # The graph gives it without a sign.
        yield f"{100 * np.count_nonzero(target.numpy() != ignored) / target.numel():.7g}% of its targets"


def _saved(node: Any, name: str) -> torch.Tensor | None:
    """None if it would have to be unpacked, which runs a checkpointed block again."""
    if getattr(node, f"_raw_saved_{name}").unpack_hook or (value := getattr(node, f"_saved_{name}")) is None:
        return None
    return torch.as_tensor(value)


def _size(node: Any, output: int) -> int:
    return math.prod(node._input_metadata[output].shape)


def _is_checked(gang: Gang) -> bool:
    """A run that an earlier release began goes on as it did."""
    return gang.size > 1 and not gang.adapter.is_validating and gang.adapter.tracker.began_in >= 7


def _read(gang: Gang, rows: int, tensors: Any) -> None:
    weights = gang.adapter.tracker.gradient_weights
    shown = weights.divisors = weights.divisors or {}
    if weights.has_several and gang.step - 1 not in shown:  # The loss may be a sum over those batches.
        rows = weights.pending_rows
    own = Counter(shown.get(gang.step, (rows, []))[1])
    for loss in tensors if isinstance(tensors, Sequence) else [tensors]:
        if isinstance(loss, torch.Tensor) and loss.numel() == 1:
            own |= divisors_of(loss)
    shown[gang.step] = rows, [*own.elements()]
    if len(shown) > MOST_BATCHES:
        del shown[next(iter(shown))]


def _reading_first(backward: Callable[..., None]) -> Callable[..., None]:
    """An averaging comes too late, when the graph has dropped its divisors. The pass is not changed."""

    @_disable_dynamo
    @functools.wraps(backward)
    def read_first(tensors: Any, *arguments: Any, **options: Any) -> None:
        is_nested = torch._C._current_graph_task_id() != -1
        for gang in filter(_is_checked, () if is_nested else running):
            if rows := gang.adapter.batch_rows:
                _read(gang, rows, tensors)
        backward(tensors, *arguments, **options)

    return read_first


torch.autograd.backward = _reading_first(torch.autograd.backward)
