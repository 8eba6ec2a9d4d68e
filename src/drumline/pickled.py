"""The code that stored pickles name. This module and its public names must never move."""

import io
import pickle
from collections.abc import Iterable
from importlib import import_module
from typing import Any

# Where releases 0.1.0 and 0.2.0 had it.
_OLD_PLACES = {("drumline.gang.checkpoints.packing", "rebuild_tensor"): __name__}
# Where the modules of `data.io` are now, which a dataset of release 0.7.0 or earlier names.
_READERS = {
    "csv": "data.formats.csv.reader",
    "ndjson": "data.formats.json.reader",
    "parquet": "data.formats.parquet.reader",
    "memory": "data.sources.memory",
    "storage": "places.storage",
    **{name: f"data.formats.{name}" for name in ("drift", "text")},
    **{
        name: f"data.files.{name}"
        for name in ("files", "listing", "local", "lost_partitions", "s3", "written_names")
    },
    **{f"csv_{name}": f"data.formats.csv.{name}" for name in ("header", "notation", "syntax", "values")},
    **{f"s3_{name}": f"s3.{name}" for name in ("client", "credentials", "options")},
}


def rebuild_tensor(data: Any, dtype: Any, shape: tuple[int, ...], requires_grad: bool) -> Any:
    import torch

    return torch.tensor(data).view(dtype).reshape(shape).requires_grad_(requires_grad)


class StoredUnpickler(pickle.Unpickler):
    """Finds Drumline's public classes, such as a tracked `Checkpoint`, wherever they have moved since."""

    def find_class(self, module: str, name: str) -> Any:
        module = _OLD_PLACES.get((module, name), module)
        if module.startswith("drumline.data.io.") and (moved := _READERS.get(module.rpartition(".")[2])):
            module = f"drumline.{moved}"
        if module.startswith("drumline.") and module != __name__ and hasattr(import_module("drumline"), name):
            module = "drumline"
        return super().find_class(module, name)


def loads(data: bytes | bytearray, buffers: Iterable[Any] = ()) -> Any:
    return StoredUnpickler(io.BytesIO(data), buffers=buffers).load()
