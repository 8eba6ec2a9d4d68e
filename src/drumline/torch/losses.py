"""A rank's weight is what the loop states, or else its rows. A loss's graph may refuse that, and no more."""

import contextlib
import ctypes
import functools
import math
import threading
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import compress, pairwise
from types import SimpleNamespace
from typing import Any, SupportsFloat, cast

import numpy as np
import torch
from torch._compile import _disable_dynamo

from drumline.torch.weights import checked, refuse_two_batches
from drumline.training.member.handle import Gang, running

NO_BITS = np.zeros(0, np.float32)
MOST_BATCHES = 1024  # Kept for the next averaging, which a loop that averages by itself never makes.
_STATED = "drumline: stated"  # In the metadata of what `mean_by` returns.
# A batch without the rare class would not show that sum as a number.
_BY_CLASS = "the sum of its rows' class weights"
_COMPILED = "a number that compiled code hides"
_COMPILED_NODE = "CompiledFunctionBackward"
_MEAN = 1  # Of a loss's `reduction`.
_LINEAR = "MeanBackward", "SumBackward", "MulBackward", "DivBackward", "NegBackward", "StackBackward"

Divisor = float | str  # A text is one that the number of rows has no part in.


class _Piece(threading.local):
    stated: list[tuple[torch.Tensor, float]] | None = None  # While `shared_backward` computes a loss.


piece = _Piece()
# Of this backward pass.
_pass = SimpleNamespace(has_summed=False, is_checked=False, counts_on_rows=False, is_plain=False, checks=None)


@_disable_dynamo
def mean_by(gang: Gang, mean: torch.Tensor, weight: SupportsFloat) -> torch.Tensor:
    """Scale a mean by `weight`, so that averaging gives the mean over all ranks. A collective call.

    Outside a training batch its value stays, and a backward pass makes the call and scales its gradient.
    """
    if piece.stated is not None:
        piece.stated.append((mean, checked(weight)))
        return mean
    rows, is_training = gang.batch_rows, gang.batch_rows is not None and not gang.adapter.is_validating
    if gang.size == 1 or not (is_training or (mean.requires_grad and gang.adapter.tracker.began_in >= 8)):
        return mean
    if not (own := checked(weight) if rows != 0 else 0):
        _keep_zeros(mean)
    if is_training:
        factor = _factor(gang, rows or 0, own)
        scaled = mean * factor if own else mean.nan_to_num() * 0
    else:
        scaled = mean.clone() if own else mean.nan_to_num()
        counted = _counted_outside_a_batch(gang)
        scaled.register_hook(lambda gradient: gradient * _factor(gang, counted(), own))  # type: ignore[no-untyped-call]
    if scaled.grad_fn:
        cast(Any, scaled.grad_fn).metadata[_STATED] = True
        if is_training:
            scaled.grad_fn.register_prehook(lambda _: _count_on_rows(gang, rows))
    return scaled


def _count_on_rows(gang: Gang, rows: int | None) -> None:
    weights, _pass.counts_on_rows = gang.adapter.tracker.gradient_weights, True
    weights.counted_on = None if weights.is_loss_weighted else rows


def _factor(gang: Gang, counted: int, own: float) -> float:
    """`counted` is what the averaging will count this rank by."""
    all_counted, total = gang.all_reduce(np.array([counted, own], np.float64))
    return float(own * all_counted / (total * counted)) if own else 0


def _counted_outside_a_batch(gang: Gang) -> Callable[[], int]:
    """It is asked in the backward pass."""
    made_for = gang.batch_rows

    def counted() -> int:
        refuse_two_batches(gang)
        weights = gang.adapter.tracker.gradient_weights
        has_rows = made_for is None and (gang.adapter.has_training_batch or not weights.count_equally())
        if has_rows or gang.batch_rows != made_for:
            raise ValueError(
                "mean_by cannot tell which rows this loss's averaging will count. Call it and `backward` "
                "while the loss's batch is in hand, or give average_gradients the weight instead"
            )
        weights.counted_on = 1 if made_for is None else made_for
        return weights.counted_on

    return counted


def _keep_zeros(mean: torch.Tensor) -> None:
    """A mean without weight has divided by zero somewhere. No operation may make NaN of its zero gradient."""

    def keep(node_name: str, made: tuple[Any, ...], given: tuple[Any, ...]) -> tuple[Any, ...] | None:
        dense = [each is not None and each.layout == torch.strided for each in made]
        if not any(each is not None and each.any() for each in given):
            return tuple(g.nan_to_num() if is_dense else g for g, is_dense in zip(made, dense, strict=True))
        if node_name == _COMPILED_NODE and any(g.isnan().any() for g in compress(made, dense)):
            raise ValueError(
                "compiled code has divided by a weight of zero. Clamp that divisor, or call it apart"
            )
        return None

    nodes, seen = [mean.grad_fn], set()
    while nodes:
        if (node := nodes.pop()) and node not in seen and node.next_functions:
            seen.add(node)
            node.register_hook(functools.partial(keep, node.name()))
            nodes += [each for each, _ in node.next_functions]


@contextlib.contextmanager
def refusing_other_means(gang: Gang, is_stated: bool = False) -> Iterator[np.ndarray]:
    """Around an averaging, whose sum adds up the yielded bits in place. A collective call.

    They are a digest of the divisors since the last averaging, so only ranks that differ need to send more.
    """
    _pass.is_checked, gang.adapter.tracker.gradient_weights.counted_on = True, None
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
        refuse_evident(shown)
        alike[f"one rank of {rows} rows"].append(Counter(each for each in shown if type(each) is not str))
        alike["one rank"].append(Counter(each for each in shown if type(each) is str))
    for rank, each in alike.items():
        for some, more in pairwise(sorted(each, key=Counter.total)):
            if not some <= more:
                one, other = (str(min(only)).removesuffix(".0") for only in (some - more, more - some))
                refuse(f"{one} on {rank}, and by {other} on another", "mask.sum()")


def refuse_evident(shown: Collection[Divisor]) -> None:
    """Those that need no comparison."""
    if _BY_CLASS in shown:
        refuse(_BY_CLASS, "class_weights[target].sum()")
    if _COMPILED in shown:
        refuse(_COMPILED, "len(target)")


def refuse(divisor: str, example: str) -> None:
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
        elif name == _COMPILED_NODE and _shape(*edge) == ():
            if any(_shape(*each) != () or not each[0].next_functions for each in inputs):
                yield _COMPILED
            edges += [each for each in inputs if _shape(*each) == ()]  # It only combines single numbers.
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


def _shape(node: Any, output: int) -> tuple[int, ...]:
    return tuple(node._input_metadata[output].shape)


def _size(node: Any, output: int) -> int:
    return math.prod(_shape(node, output))


def _is_checked(gang: Gang) -> bool:
    """A run that an earlier release began goes on as it did."""
    return gang.size > 1 and not gang.adapter.is_validating and gang.adapter.tracker.began_in >= 7


def _read(gang: Gang, rows: int | None, tensors: Any) -> None:
    """Without `rows`, the loop cuts its own batches, so divisors that are numbers show nothing."""
    weights = gang.adapter.tracker.gradient_weights
    shown = weights.divisors = weights.divisors or {}
    if (
        rows and weights.has_several and gang.step - 1 not in shown
    ):  # The loss may be a sum over those batches.
        rows = weights.pending_rows
    own = Counter(shown.get(gang.step, (rows, []))[1])
    for loss in tensors if isinstance(tensors, Sequence) else [tensors]:
        if isinstance(loss, torch.Tensor) and loss.numel() == 1:
            own |= divisors_of(loss)
    found = [each for each in own.elements() if rows or type(each) is str]
    is_old = gang.adapter.tracker.began_in < 8
    shown[gang.step] = rows or 0, [each for each in found if not (is_old and each == _COMPILED)]
    if len(shown) > MOST_BATCHES:
        del shown[next(iter(shown))]


def note_sum() -> None:
    """Call where `DistributedDataParallel` may be adding up gradients."""
    _pass.has_summed = True


def note_wrapper(is_plain: bool) -> None:
    """Say whether the `DistributedDataParallel` that is at work has no hook."""
    _pass.is_plain = is_plain


def bits_for_sum(gang: Gang) -> np.ndarray:
    """What a sum of such a wrapper should add up in place too, which spares the pass an exchange."""
    if _pass.checks is None or _pass.is_checked or not _pass.is_plain:
        return NO_BITS
    return cast(np.ndarray, _pass.checks.enter_context(counting_equally(gang)))


@contextlib.contextmanager
def counting_equally(gang: Gang) -> Iterator[np.ndarray]:
    """As `refusing_other_means`, for DDP without `weigh_by_rows`. Before format 8 that had no check."""
    weights, _pass.is_checked = gang.adapter.tracker.gradient_weights, True
    if gang.adapter.tracker.began_in < 8 or not _is_checked(gang):
        yield NO_BITS
        return
    with refusing_other_means(gang) as bits:
        yield bits
    if _pass.counts_on_rows and not weights.is_loss_weighted:
        raise ValueError(
            "mean_by needs each rank to count by its rows, and DDP counts them equally. Call "
            "model.register_comm_hook(gang, drumline.torch.weigh_by_rows), or multiply by gang.batch_weight"
        )
    weights.end_window(gang.adapter.has_training_batch)


def _reading_first(backward: Callable[..., None]) -> Callable[..., None]:
    """An averaging comes too late, when the graph has dropped its divisors. The pass is not changed."""

    @_disable_dynamo
    @functools.wraps(backward)
    def read_first(tensors: Any, *arguments: Any, **options: Any) -> None:
        if torch._C._current_graph_task_id() != -1:
            return backward(tensors, *arguments, **options)
        gangs = list(filter(_is_checked, running))
        for gang in gangs:
            if (rows := gang.adapter.batch_rows) or (rows is None and gang.adapter.tracker.began_in >= 8):
                _read(gang, rows, tensors)
        _pass.has_summed = _pass.is_checked = _pass.counts_on_rows = False
        try:
            with contextlib.ExitStack() as checks:
                _pass.checks = checks if gangs else None
                backward(tensors, *arguments, **options)
        finally:
            _pass.checks = None
        for gang in gangs if _pass.has_summed and not _pass.is_checked else ():
            with counting_equally(gang) as bits:
                if len(bits):
                    gang.all_reduce(bits, out=bits)

    return read_first


torch.autograd.backward = _reading_first(torch.autograd.backward)
