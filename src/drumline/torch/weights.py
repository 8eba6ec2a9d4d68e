"""The weight of one rank's gradients, and the refusals where its rows cannot give that."""

import math
from collections.abc import Iterable
from typing import NoReturn, SupportsFloat

import torch

from drumline.training.member.handle import Gang
from drumline.training.member.loop.gradient_weights import WINDOW

ADVICE = (
    "Multiply each batch's loss by gang.batch_weight, and pass weighted=True to average_gradients or, under "
    "DDP, leave out weigh_by_rows"
)


def weight_of(gang: Gang, module: torch.nn.Module | None, part: object, stated: float | None) -> float:
    """Note an averaging of `part`, which is `module` or a bucket of it."""
    steps, weights = gang.adapter, gang.adapter.tracker.gradient_weights
    if steps.is_validating:
        if stated is None:
            refuse_two_batches(gang)
        return (gang.batch_rows or 0) if stated is None else stated
    rows = weights.take(id(part), steps.has_training_batch)
    missed = 0 if module is None else weights.windows - _mark(module, weights.windows)
    if stated is not None:
        return stated
    if gang.size > 1:
        if missed if rows is None else (missed > 1 or weights.had_several):
            refuse_several(gang, f"{ADVICE}. If they are this batch's alone, pass weight=gang.batch_rows")
        if rows is not None and weights.is_loss_weighted:
            raise ValueError(
                f"the loop has read gang.batch_weight, so the ranks' rows would count twice. {ADVICE}"
            )
    return 1 if rows is None else rows


def refuse_two_batches(gang: Gang) -> None:
    steps = gang.adapter
    if steps.has_two_batches and gang.size > 1 and steps.tracker.began_in >= 8:
        raise ValueError(
            "a training batch and a validation batch are both in hand, so it is not clear whose rows these "
            "gradients come from. Take the validation batch after the averaging or, without mean_by, give "
            "average_gradients the rank's weight"
        )


def checked(given: SupportsFloat) -> float:
    if not 0 <= (weight := float(given)) < math.inf:
        raise ValueError(f"weight must be a finite number and at least 0, not {weight}")
    return weight


def refuse_several(gang: Gang, advice: str) -> NoReturn:
    gang.adapter.check_may_accumulate()
    raise ValueError(f"these gradients may come from several batches, which rows cannot weigh. {advice}")


def check_weighted(gang: Gang, module: torch.nn.Module) -> None:
    """Before an averaging whose losses, the loop says, have had their batches' weights."""
    gang.adapter.check_may_accumulate()
    weights = gang.adapter.tracker.gradient_weights
    if gang.size > 1 and weights.has_unweighted_rows:
        raise ValueError(
            "weighted=True says that each batch's loss was multiplied by gang.batch_weight, which the loop "
            "has not read. Multiply by it or, if the losses have weights of your own, pass weight=1 instead"
        )
    if weights.empty_in >= vars(module).get(WINDOW, 0):  # Since the module was last averaged.
        refuse_nan(each for each in module.parameters() if each.requires_grad)


def refuse_nan(parameters: Iterable[torch.Tensor]) -> None:
    """A weight of zero does not undo it, and by now it has taken the place of other batches' gradients."""
    if any(each.grad is not None and each.grad.isnan().sum() for each in parameters):
        raise ValueError(
            "a gradient is NaN after a batch in which this rank had no rows. Skip that backward pass, with "
            "`if gang.batch_rows:`, or under DDP, make each mean a sum divided by max(gang.batch_rows, 1)"
        )


def _mark(module: torch.nn.Module, window: int) -> int:
    """Return the window of its last averaging. A container that is made anew goes by what it holds."""
    children = [each for each in module.children() if next(each.parameters(), None) is not None]
    is_container = not list(module.parameters(recurse=False))
    of_children = min((vars(each).get(WINDOW, 0) for each in children), default=0) if is_container else 0
    last: int = max(vars(module).get(WINDOW, 0), of_children)
    for each in module, *children:
        vars(each)[WINDOW] = window
    return last
