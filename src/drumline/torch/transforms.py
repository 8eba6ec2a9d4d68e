"""Finds the parameters whose gradients `torch.func` takes. It is mostly given detached views of them."""

import gc
from typing import Any
from weakref import WeakValueDictionary

import torch
from torch import Tensor
from torch._C import _functorch

_parameters: WeakValueDictionary[tuple[Any, ...], Tensor] = WeakValueDictionary()  # By their memory.
_other_shapes: set[torch.Size] = set()  # Of inputs that were no parameter, so as not to search in each step.


def unwrapped(given: Any, result: Any) -> tuple[Any, Any]:
    """An input and result of `autograd.grad`, as outside any transform. `vmap`'s results are summed."""
    if not (type(given) is type(result) is Tensor and _functorch.is_functorch_wrapped_tensor(given)):
        return given, result
    parameter = _parameter_at(torch.func.debug_unwrap(given))
    summed: list[int] = []
    while _functorch.is_functorch_wrapped_tensor(result):
        if _functorch.is_batchedtensor(result):
            new = _functorch.maybe_get_bdim(result)
            summed = [new, *(each + (each >= new) for each in summed)]
        result = _functorch.get_unwrapped(result)
    return parameter, result.detach().sum(summed) if summed and parameter is not None else result


def _parameter_at(view: Tensor) -> Tensor | None:
    if not _is_dense(view):
        return None
    if (key := _memory_of(view)) not in _parameters and view.shape not in _other_shapes:
        found = [each for each in gc.get_objects() if type(each) is torch.nn.Parameter]
        _parameters.clear()
        _parameters.update({_memory_of(each): each for each in found if _is_dense(each)})
        if key not in _parameters:
            _other_shapes.add(view.shape)
    parameter = _parameters.get(key)
    return parameter if parameter is not None and _memory_of(parameter) == key else None


def _is_dense(tensor: Tensor) -> bool:
    return (
        type(tensor) in (Tensor, torch.nn.Parameter)
        and tensor.layout == torch.strided
        and not tensor.is_nested
    )


def _memory_of(tensor: Tensor) -> tuple[Any, ...]:
    return tensor.data_ptr(), tensor.shape, tensor.stride()
