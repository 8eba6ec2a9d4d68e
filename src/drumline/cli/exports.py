"""The file formats that a checkpoint's state can be exported to."""

import pickle
import zipfile
from collections.abc import Callable, Iterator, Mapping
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
                    np.save(member, np.asarray(value), allow_pickle=False)
            except (ValueError, TypeError, RuntimeError) as error:
                raise Error(f"{name!r} does not fit in a .npz file ({error}): export to .pkl") from None


def _leaves(value: Any, name: str) -> Iterator[tuple[str, Any]]:
    if isinstance(value, list | tuple) and not all(isinstance(item, int | float) for item in value):
        value = dict(enumerate(value))
    if not isinstance(value, Mapping):
        yield name, value
        return
    for key, item in value.items():
        yield from _leaves(item, f"{name}/{key}" if name else key)


def _write_torch(state: State, output: BinaryIO) -> None:
    import torch

    torch.save(state, output)


WRITERS: dict[str, Callable[[State, BinaryIO], None]] = {
    ".npz": _write_npz,
    ".pt": _write_torch,
    ".pkl": pickle.dump,
}
