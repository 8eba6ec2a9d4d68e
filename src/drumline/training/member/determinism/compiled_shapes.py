"""Chooses the calls of a compiled function that get kernels. PyTorch would go by its process's history."""

import sys
import warnings
from collections.abc import Callable
from typing import Any

MOST_SHAPES = 64  # For one compiled function.
chosen: dict[str, list[str]] = {}  # By function. Checkpoints hold it.


def restore(saved: dict[str, list[str]]) -> None:
    chosen.clear()
    chosen.update({name: list(shapes) for name, shapes in saved.items()})


def limit_shapes(dynamo: Any, is_in_piece: Callable[[], bool]) -> None:
    """Any rank may compute a piece, so all of those get kernels."""
    plain = dynamo.eval_frame._callback_from_stance

    def compiler_for_call(callback: Any) -> Any:
        if callback and (frame := sys._getframe(1)).f_code.co_name == "compile_wrapper":
            is_static = dynamo.config.assume_static_by_default and not dynamo.config.automatic_dynamic_shapes
            if is_static and not is_in_piece() and not _is_chosen(frame.f_locals):
                return None
        return plain(callback)

    dynamo.eval_frame._callback_from_stance = compiler_for_call


def _is_chosen(call: dict[str, Any]) -> bool:
    if getattr(call.get("self"), "fullgraph", False):  # PyTorch refuses to run that uncompiled.
        return True
    torch, function = sys.modules["torch"], call["fn"]
    name = getattr(getattr(function, "__self__", function), "__qualname__", None)
    name = name or type(getattr(function, "__self__", function)).__qualname__
    given = torch.utils._pytree.tree_leaves((call["args"], call["kwargs"]))
    shape = repr([torch.is_grad_enabled(), *map(_fixed_lengths, filter(torch.is_tensor, given))])
    if shape in (shapes := chosen.setdefault(name, [])):
        return True
    if has_room := len(shapes) < MOST_SHAPES:
        shapes.append(shape)
    else:
        advice = "To compile them all, write torch.compile(model, dynamic=True)"
        warnings.warn(f"{name} runs uncompiled past its first {MOST_SHAPES} shapes. {advice}", stacklevel=1)
    return has_room


def _fixed_lengths(tensor: Any) -> list[int]:
    marks = (
        getattr(tensor, f"_dynamo_{kind}_indices", ()) for kind in ("dynamic", "weak_dynamic", "unbacked")
    )
    dynamic = {at for each in marks for at in each}
    return [] if tensor.is_nested else [each for at, each in enumerate(tensor.shape) if at not in dynamic]
