"""The file formats that a checkpoint's state can be exported to."""

import random
import re
import zipfile
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterator, Mapping, Set
from typing import Any, BinaryIO

from drumline.errors import Error

State = Mapping[str, Any]


def _write_npz(state: State, output: BinaryIO) -> None:
    import numpy as np

    # Not `np.savez`, which would take a tracked object named "file" for its own argument.
    with zipfile.ZipFile(output, "w") as archive:
        for name, value in _leaves(state, ""):
            try:
                if f"{name}.npy" in archive.NameToInfo:
                    raise ValueError("two values have that name")
                with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                    np.save(member, _exact_array(value), allow_pickle=False)
            except (ValueError, TypeError, RuntimeError) as error:
                raise Error(f"{name!r} does not fit in a .npz file ({error}): export to .pkl") from None


def _exact_array(value: Any) -> Any:
    """Raises `ValueError` if an array cannot hold all of it."""
    import numpy as np

    if np.ma.isMaskedArray(value) and np.ma.is_masked(value):
        raise ValueError("its mask would be lost")
    if hasattr(value, "columns") or (
        hasattr(value, "keys") and list(value.keys()) != list(range(len(value)))
    ):
        raise ValueError("its labels would be lost")
    dtype = getattr(value, "dtype", getattr(value, "type", None))
    # Polars and PyArrow name it at any depth.
    if re.search(r"time_zone='|timestamp\[\w+, tz=", str(dtype)) or getattr(dtype, "tz", None):
        raise ValueError("its time zone would be lost")
    if type(value).__module__.startswith("polars.") and re.search("Struct|Int128", str(dtype)):
        raise ValueError(f"no array has its type, {dtype}")
    array = np.asarray(value)
    if array.dtype.kind in "fSU" and not _is_array(value):
        _check_same(value, array.tolist())
    return array


def _is_array(value: object) -> bool:
    """NumPy's and PyTorch's have one type and no nulls, so they convert exactly."""
    return type(value).__module__.partition(".")[0] in ("numpy", "torch") and not isinstance(
        value, str | bytes
    )


def _check_same(given: Any, stored: Any) -> None:
    given = given.to_pylist() if hasattr(given, "to_pylist") else given
    if isinstance(stored, list):
        for pair in zip(given, stored, strict=True):
            _check_same(*pair)
    elif given != stored and given == given:
        is_text = isinstance(given, str | bytes)
        raise ValueError("its last zero bytes would be lost" if is_text else f"{given} would become {stored}")


def _leaves(value: Any, name: str) -> Iterator[tuple[str, Any]]:
    if isinstance(value, list | tuple | deque) and not all(isinstance(item, int | float) for item in value):
        value = dict(enumerate(value))
    if not isinstance(value, Mapping):
        yield name, value
        return
    if name and not value:
        yield name, []
    for key, item in value.items():
        yield from _leaves(item, f"{name}/{key}" if name else key)


def _write_torch(state: State, output: BinaryIO) -> None:
    import torch

    torch.save(_for_torch(state, ""), output)


def _for_torch(value: Any, name: str) -> Any:
    """Turn a value into what `torch.load` accepts by default: tensors, and plain values and containers."""
    import numpy as np
    import torch

    def inner(item: Any, key: object) -> Any:
        return _for_torch(item, f"{name}/{key}" if name else str(key))

    match value:
        case np.ndarray() | np.void() if value.dtype.names or np.ma.is_masked(value):
            raise Error(f"{name!r} would lose its mask or its fields' names in a .pt file: export to .pkl")
        case np.ndarray() | np.generic() if value.dtype.type in (np.longdouble, np.clongdouble):
            raise Error(f"{name!r} has more digits than a .pt file can hold: export to .pkl")
        case np.ndarray() if value.dtype.kind in "biufc":
            return torch.from_numpy(value.astype(value.dtype.newbyteorder("="), order="C"))
        case np.ndarray() | np.generic():
            return _for_torch((value.astype(str) if value.dtype.kind in "mM" else value).tolist(), name)
        case torch.Tensor() | torch.Size() | torch.dtype() | torch.device():
            return value
        case _ if value is None or type(value) in (bool, int, float, complex, str, bytes):
            return value
        case Mapping():
            items = {inner(key, key): inner(item, key) for key, item in value.items()}
            if type(value) not in (OrderedDict, Counter):
                return items
            same: Any = OrderedDict(items) if isinstance(value, OrderedDict) else Counter(items)
            vars(same).update(vars(value))  # A module's `state_dict` has its layers' versions here.
            return same
        case list() | deque() | tuple() | set() | frozenset():
            kind = tuple if isinstance(value, tuple) else set if isinstance(value, Set) else list
            return kind(inner(item, at) for at, item in enumerate(value))
        case np.random.Generator():
            return _for_torch(value.bit_generator.state, name)
        case np.random.RandomState() | torch.Generator():
            return _for_torch(value.get_state(), name)
        case random.Random():
            return value.getstate()
        case _ if hasattr(value, "state_dict"):
            return _for_torch(value.state_dict(), name)
    raise Error(f"{name!r} is a {type(value).__name__}, which torch.load would refuse: export to .pkl")


def _write_pickle(state: State, output: BinaryIO) -> None:
    import cloudpickle

    cloudpickle.dump(state, output)  # The program's own classes are in no module that could be imported.


WRITERS: dict[str, Callable[[State, BinaryIO], None]] = {
    ".npz": _write_npz,
    ".pt": _write_torch,
    ".pkl": _write_pickle,
}
