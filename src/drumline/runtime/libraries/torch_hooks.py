"""Sends PyTorch's hooks along with what they are on. Its own pickle of a tensor leaves them out."""

import sys
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

ON_TENSORS = "_backward_hooks", "_post_accumulate_grad_hooks"


def reduced_with_hooks(obj: Any) -> tuple[Any, ...] | None:
    """None unless it is a tensor or a layer that has hooks."""
    if issubclass(type(obj), getattr(sys.modules.get("torch._tensor"), "Tensor", ())):
        return _reduced_tensor(obj)
    if issubclass(type(obj), getattr(sys.modules.get("torch.nn.modules.module"), "Module", ())):
        return _reduced_layer(obj)
    return None


def _reduced_tensor(tensor: Any) -> tuple[Any, ...] | None:
    if not (tables := {name: hooks for name in ON_TENSORS if (hooks := _users(getattr(tensor, name)))}):
        return None
    if not isinstance(tensor, sys.modules["torch"].nn.Parameter):  # It would warn that they are left out.
        state, tensor = vars(tensor), tensor.detach().requires_grad_(tensor.requires_grad)
        vars(tensor).update(state)
    last = max(max(hooks) for hooks in tables.values())
    # They follow as state, since a hook may refer to its tensor.
    return _built_after, (last, *tensor.__reduce_ex__(5)), tables, None, None, _attach


def _reduced_layer(layer: Any) -> tuple[Any, ...] | None:
    tables = (
        each for name, each in vars(layer).items() if name.endswith("_hooks") and type(each) is OrderedDict
    )
    if not (numbers := [key for hooks in tables for key in hooks if type(key) is int]):
        return None
    build, arguments, *rest = layer.__reduce_ex__(5)
    return _built_after, (max(numbers), build, arguments), *rest


def _users(hooks: dict[int, Any] | None) -> dict[int, Any] | None:
    """The table itself unless Drumline has a hook there, so that a handle which travels too still works."""
    if not hooks or not any(map(_is_drumlines, hooks.values())):
        return hooks
    return OrderedDict((key, hook) for key, hook in hooks.items() if not _is_drumlines(hook))


def _is_drumlines(hook: Any) -> bool:
    return str(getattr(getattr(hook, "func", hook), "__module__", "")).startswith("drumline.")


def _built_after(last: int, build: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    """Each process numbers its hooks from 0, so a new one would replace one that has travelled."""
    from torch.utils.hooks import RemovableHandle

    RemovableHandle.next_id = max(RemovableHandle.next_id, last + 1)
    return build(*arguments)


def _attach(tensor: Any, tables: dict[str, Any]) -> None:
    for name, hooks in tables.items():
        setattr(tensor, name, hooks)
