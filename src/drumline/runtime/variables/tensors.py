"""Compares a PyTorch model by hashing its memory in place, since pickling copies that several times."""

import ctypes
import functools
import sys
from collections.abc import Callable
from typing import Any

import xxhash

from drumline.runtime.libraries.torch_hooks import ON_TENSORS

_WAYS = "__reduce_ex__", "__reduce__", "__getstate__"


def marks_of(natives: list[Any]) -> list[Callable[[], object]] | None:
    """None unless they are all plain tensors in main memory, their storages, and layers."""
    torch: Any = sys.modules.get("torch")
    if not hasattr(torch, "nn"):
        return None
    tensors = [each for each in natives if type(each) in (torch.Tensor, torch.nn.Parameter)]
    storages = [each for each in natives if type(each) is torch.TypedStorage]
    layers = [
        each
        for each in natives
        if issubclass(type(each), torch.nn.Module)
        and all(getattr(type(each), way) is getattr(torch.nn.Module, way) for way in _WAYS)
    ]
    if len(tensors) + len(storages) + len(layers) != len(natives) or not all(
        each.is_cpu and each.layout is torch.strided and not (each.is_quantized or each.is_nested)
        for each in tensors
    ):
        return None
    memory = {each.data_ptr(): each for each in (tensor.untyped_storage() for tensor in tensors)}
    if any(each._untyped_storage.data_ptr() not in memory for each in storages):
        return None
    layouts = [functools.partial(_layout_of, each) for each in tensors]
    return [*layouts, *(functools.partial(_hash_of, each) for each in memory.values())]


def _layout_of(tensor: Any) -> object:
    hooks = [list(getattr(tensor, name) or ()) for name in ON_TENSORS]
    return tensor.data_ptr(), tensor.shape, tensor.stride(), tensor.dtype, tensor.requires_grad, hooks


def _hash_of(storage: Any) -> object:
    return xxhash.xxh3_64_digest((ctypes.c_char * storage.nbytes()).from_address(storage.data_ptr()))
