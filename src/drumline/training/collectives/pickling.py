"""Pickles what a rank sends so that its two replicas, which are compared, give the same bytes."""

import datetime
import decimal
import fractions
import importlib
import io
import pathlib
import pickle
import sys
from typing import Any

import numpy as np

from drumline.runtime.code.serialization import ModulePickler
from drumline.training.checkpoints import set_layouts

_NEVER_SHARED = frozenset({bool, float, int, type(None)})
_SHOWN_EXACTLY = frozenset(
    {complex, range, decimal.Decimal, fractions.Fraction, pathlib.PosixPath}
    | {datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
)


class _Pickler(ModulePickler):
    """A pickle shows which equal values are one object, and a replica that was restored shares other ones.

    So each immutable value gives way to the first that equals it, and each tuple to a new one.
    """

    def __init__(self, stream: io.BytesIO) -> None:
        super().__init__(stream, protocol=5)
        self._firsts: dict[Any, Any] = {}
        self.sets: dict[int, set_layouts.AnySet] = {}

    def persistent_id(self, obj: Any) -> Any:
        if (cls := type(obj)) in _NEVER_SHARED:
            return None
        if cls is str or cls is bytes:
            return self._firsts.setdefault((cls, obj), obj)
        if cls is set or cls is frozenset:
            self.sets[id(obj)] = obj
        if cls is tuple:
            return (*obj,)
        if issubclass(cls, tuple) and hasattr(cls, "_make") and not cls.__dictoffset__:
            return tuple.__new__(cls, obj)
        if issubclass(cls, np.generic) and not issubclass(cls, np.void):
            return self._firsts.setdefault((cls, obj.dtype, obj.tobytes()), obj)
        if issubclass(cls, np.dtype) and obj.metadata is None:
            return self._firsts.setdefault((cls, obj, obj.isalignedstruct), obj)
        return self._firsts.setdefault((cls, repr(obj)), obj) if cls in _SHOWN_EXACTLY else None

    def reducer_override(self, obj: Any) -> Any:
        # A restored slice may no longer lie in the array that it was cut from.
        if type(obj) is np.ndarray and not obj.flags.forc:
            return obj.copy().__reduce_ex__(5)
        torch = sys.modules.get("torch")
        if torch and type(obj) is torch.Tensor and _is_simple(obj, torch):
            copy = obj.detach().clone(memory_format=torch.contiguous_format)
            return copy.requires_grad_(obj.requires_grad).__reduce_ex__(5)
        # PyTorch's own pickle of a tensor's storage holds its address.
        if torch and type(obj) is torch.TypedStorage and (raw := obj._untyped_storage).device.type == "cpu":
            return _storage_of, (torch.empty(0, dtype=torch.uint8).set_(raw).numpy().tobytes(), obj.dtype)
        return super().reducer_override(obj)


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, pid: Any) -> Any:
        return pid


class _Wrapped:
    """It lets `pickle.loads` read a pickle with persistent ids."""

    def __init__(self, pickled: bytes) -> None:
        self._pickled = pickled

    def __reduce__(self) -> Any:
        return _load, (self._pickled,)


def _load(pickled: bytes) -> Any:
    obj = (unpickler := _Unpickler(stream := io.BytesIO(pickled))).load()
    for order in unpickler.load() if stream.tell() < len(pickled) else ():
        set_layouts.arrange(*order)
    return obj


def _is_simple(tensor: Any, torch: Any) -> bool:
    is_dense = tensor.layout is torch.strided and not (tensor.is_nested or tensor.is_quantized)
    return bool(is_dense and tensor.is_contiguous() and not vars(tensor))


def _storage_of(data: bytes, dtype: Any) -> Any:
    torch = importlib.import_module("torch")
    copy = torch.empty(len(data), dtype=torch.uint8)
    copy.numpy()[:] = np.frombuffer(data, np.uint8)
    return torch.TypedStorage(wrap_storage=copy.untyped_storage(), dtype=dtype, _internal=True)


def dumps(obj: object, keeps_order: bool = False) -> bytes:
    """With `keeps_order`, each set comes back in the order that it has here."""
    (pickler := _Pickler(stream := io.BytesIO())).dump(obj)
    if keeps_order and (orders := set_layouts.orders_of(list(pickler.sets.values()))):
        pickler.dump(orders)
    return pickle.dumps(_Wrapped(stream.getvalue()))
