"""Pickles what a rank sends so that its two copies, which are compared, give the same bytes."""

import importlib
import io
import sys
from typing import Any

import cloudpickle
import numpy as np


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: Any) -> Any:
        # PyTorch's own pickle of a tensor's storage holds its address.
        torch = sys.modules.get("torch")
        if torch and type(obj) is torch.TypedStorage and (raw := obj._untyped_storage).device.type == "cpu":
            return _storage_of, (torch.empty(0, dtype=torch.uint8).set_(raw).numpy().tobytes(), obj.dtype)
        return super().reducer_override(obj)


def _storage_of(data: bytes, dtype: Any) -> Any:
    torch = importlib.import_module("torch")
    copy = torch.empty(len(data), dtype=torch.uint8)
    copy.numpy()[:] = np.frombuffer(data, np.uint8)
    return torch.TypedStorage(wrap_storage=copy.untyped_storage(), dtype=dtype, _internal=True)


def dumps(obj: object) -> bytes:
    _Pickler(stream := io.BytesIO()).dump(obj)
    return stream.getvalue()
