"""What a loss is a mean by, where a hook averages its gradients: rows, class weights or tokens.

PyTorch's graph holds each mean's divisor. If the loss has no one divisor, the user must say what is meant.
"""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, SupportsFloat

import torch
from torch._compile import _disable_dynamo

from drumline.torch.weights import checked
from drumline.training.member.handle import Gang

OF_TRAINER = "is the trainer's"  # In the metadata of a division that is no part of the user's loss.
_MEAN = 1  # Of a loss's `reduction`.
_LINEAR = "MeanBackward", "SumBackward", "MulBackward", "DivBackward", "NegBackward"
_ADVICE = (
    "Wrap each mean in drumline.torch.mean_by(gang, mean, weight), where `weight` is what this rank has "
    "divided by, such as gang.batch_rows or mask.sum(). A Lightning module's gang is self.trainer.gang"
)


class Term(NamedTuple):
    """How a loss takes in one sum of many numbers."""

    divisor: float = 1
    factor: float = 1  # It may be a count's reciprocal, or any number of the user's, so it decides nothing.
    is_mean: bool = False

    def divided(self, by: float) -> "Term":
        return Term(self.divisor * by, self.factor, True)


Terms = list[Term] | None  # None if code that cannot be read has made one.


class _Pass:
    """The newest backward pass."""

    terms: Terms = None
    weight: tuple[int, float] | None = None  # With its step, once the ranks have compared their terms.
    stated_in = -1  # The step that last called `mean_by`.


@_disable_dynamo
def mean_by(gang: Gang, mean: torch.Tensor, weight: SupportsFloat) -> torch.Tensor:
    """Scale a mean by `weight`, so that averaging by rows gives the mean over all ranks. A collective call.

    It changes nothing outside a training batch.
    """
    rows = gang.batch_rows
    if rows is None or gang.size == 1 or gang.adapter.is_validating:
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
        single = [loss for loss in losses if getattr(loss, "grad_fn", None) and loss.numel() == 1]
        found = [each for loss in single for each in _terms_in(loss.grad_fn, loss.output_nr, Term())]
    _Pass.terms, _Pass.weight = None if None in found else [*filter(None, found)], None


def rows_worth(gang: Gang) -> float:
    """This rank's part of all ranks' rows, by the divisors of the newest pass. A collective call."""
    rows = gang.batch_rows or 0
    # Earlier releases counted rows, and their runs keep their bits.
    if gang.size == 1 or _Pass.stated_in == gang.step or gang.adapter.tracker.began_in < 7:
        return rows
    if not (_Pass.weight and _Pass.weight[0] == gang.step):
        terms, _Pass.terms = _Pass.terms, None
        _Pass.weight = gang.step, weights_of(gang.all_gather((rows, terms)))[gang.rank]
        if _Pass.weight[1] != rows and gang.adapter.has_tables:
            raise ValueError(
                f"a table weighs each rank by its rows, and this loss is no mean by rows. {_ADVICE}"
            )
    return _Pass.weight[1]


def weights_of(ranks: Sequence[tuple[int, Terms]]) -> list[float]:
    """Given each rank's rows and terms. The weights add up to the rows."""
    if any(count and terms is None for count, terms in ranks):
        raise ValueError(f"this loss comes from compiled or custom code, which hides its divisors. {_ADVICE}")
    rows, terms = [float(count) for count, _ in ranks], [(count and own) or [] for count, own in ranks]
    has_one_scale = len({tuple(each.factor for each in own) for own in terms if own}) <= 1
    if has_one_scale and not any(each.is_mean for own in terms for each in own):
        return rows
    divisors = [tuple(each.divisor if each.is_mean else 1 / each.factor for each in own) for own in terms]
    counted = {(count, own) for count, own in zip(rows, divisors, strict=True) if own}
    firsts = [own[0] if own else 0 for own in divisors]
    if (
        all(own or not count for count, own in zip(rows, divisors, strict=True))
        and any(firsts)
        and all(_is_multiple(own, max(divisors)) for _, own in counted)
    ):
        if _is_multiple(firsts, rows):
            return rows
        if has_one_scale:
            return [each * sum(rows) / sum(firsts) for each in firsts]
    # Each term must then be a mean by rows, or the same for any rows, as a penalty is.
    lacks_terms = any(count and not own for count, own in zip(rows, divisors, strict=True))
    is_by_rows = all(any(_has([each], round(each / count) * count) for each in own) for count, own in counted)
    if (lacks_terms and not is_by_rows) or not all(
        all(_has(theirs, each * other / count) for other, theirs in counted)
        or all(_has(theirs, each) for _, theirs in counted)
        for count, own in counted
        for each in set(own)
    ):
        raise ValueError(
            "this loss has no one divisor, since its parts are means by different things, such as class "
            "weights, tokens and rows, or a rank has no mean, or each multiplies it by a number of its own. "
            + _ADVICE
        )
    return rows


def _is_multiple(some: Sequence[float], others: Sequence[float]) -> bool:
    factor = sum(some) / (sum(others) or 1)
    return len(some) == len(others) and all(_has([a], b * factor) for a, b in zip(some, others, strict=True))


def _has(divisors: Sequence[float], wanted: float) -> bool:
    return any(math.isclose(each, wanted, rel_tol=1e-5) for each in divisors)


def _terms_in(*first: Any) -> Iterator[Term | None]:
    """It follows the operations on single numbers, and passes over any that is no scaling."""
    edges: list[Any] = [first]
    seen = set()
    while edges:
        node, output, term = edge = edges.pop()
        if edge in seen or node is None or not term.factor:
            continue
        seen.add(edge)
        name, inputs = node.name(), _inputs_of(node)
        sizes = [math.prod(_shape_of(*each)) for each in inputs]
        is_mean = name.startswith("Mean") or getattr(node, "_saved_reduction", None) == _MEAN
        if name == "_DDPSinkBackward":
            edges.append((*node.next_functions[output], term))
        elif isinstance(node, torch.autograd.function.BackwardCFunction):
            yield None
        elif is_mean and hasattr(node, "_saved_total_weight"):
            yield term.divided(float(node._saved_total_weight))
        elif is_mean or name.startswith("Sum") or hasattr(node, "_saved_reduction"):
            term = term.divided(sizes[0]) if is_mean else term
            if inputs[0][0].name().startswith("Stack") and len(inputs[0][0].next_functions) == sizes[0]:
                edges.append((*inputs[0], term))
            elif hasattr(node, "_saved_reduction"):
                yield term
            elif _shape_of(*inputs[0]):
                yield _within(inputs[0][0], term)
            else:  # The mean of one number is that number.
                yield from [*_terms_in(*inputs[0], term)] or [term]
        elif all(size == 1 for size in sizes):
            edges += [(*each, _scaled(term, node) if len(inputs) == 1 else term) for each in inputs]


def _within(node: Any, term: Term) -> Term:
    """A sum is linear, so a mean over the first axis or a division just inside it divides it too."""
    while len(inputs := _inputs_of(node)) == 1 and (name := node.name()).startswith(_LINEAR):
        shape = _shape_of(*inputs[0])
        if name.startswith("Mean"):
            axes = getattr(node, "_saved_dim", None) or [0]
            # PyTorch gives a negative axis as an unsigned number.
            if not {0, 2**64 - len(shape)} & {each % 2**64 for each in axes}:
                break
            term = term.divided(math.prod(shape) / max(math.prod(_shape_of(node, 0)), 1))
        elif name.startswith("Div"):
            if node.next_functions[0][0] is None:
                break
            if torch.as_tensor(node._saved_other).dim() == 0:
                term = _scaled(term, node)
        node = inputs[0][0]
    return term


def _inputs_of(node: Any) -> list[tuple[Any, int]]:
    return [each for each in node.next_functions if each[0] is not None]


def _shape_of(node: Any, output: int) -> list[int]:
    return list(node._input_metadata[output].shape)


def _scaled(term: Term, node: Any) -> Term:
    """For an operation whose other operand, if any, is a constant."""
    is_first = node.next_functions[0][0] is not None
    if node.name().startswith("DivBackward") and is_first and OF_TRAINER not in node.metadata:
        return term.divided(abs(float(node._saved_other)))
    if node.name().startswith("MulBackward"):
        return term._replace(
            factor=term.factor * abs(float(node._saved_other if is_first else node._saved_self))
        )
    return term
