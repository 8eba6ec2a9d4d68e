"""NumPy arrays and PyTorch tensors, handled alike."""

import contextlib
import importlib
import math
import sys
from collections.abc import Hashable, Iterator
from typing import Any, NoReturn

import numpy as np

from drumline.training.checkpoints.packing import digests_by_value
from drumline.training.member.carried import mappings
from drumline.training.member.carried.kinds import PLAIN, are_plain, contents, kind_of, users_hooks
from drumline.training.member.carried.walk import Path as Path


def arrays_in(obj: Any, path: Path = ()) -> Iterator[tuple[Path, Any]]:
    """The arrays in nested dicts, lists and tuples, such as a `state_dict`."""
    kind = kind_of(obj)
    if kind == "array":
        yield path, obj
    elif issubclass(type(obj), (dict, list, tuple)) and len(path) < 6:
        if are_plain(obj.values() if isinstance(obj, dict) else obj):
            return
        for key, child in contents(obj, kind).items():
            if type(key) in PLAIN and type(child) not in PLAIN:
                yield from arrays_in(child, (*path, key))


def is_dense(array: Any) -> bool:
    return isinstance(array, np.ndarray) or array.layout is sys.modules["torch"].strided


def memory_of(array: Any) -> Hashable:
    """Equal for a parameter and its entry in a `state_dict`."""
    if isinstance(array, np.ndarray) or not is_dense(array):
        return id(array)
    if type(array).__name__ == "DTensor":
        raise NotImplementedError(
            "FSDP and other uses of DTensor do not work on a gang, whose checkpoints cannot hold shards. "
            "Use DistributedDataParallel, and gang.table for large embeddings"
        )
    return array.data_ptr(), array.dtype, array.shape, array.stride()


def data_of(array: Any) -> Any:
    return np.asarray(array) if isinstance(array, np.ndarray) else array.detach()


def copy_of(array: Any) -> Any:
    return array.copy(order="K") if isinstance(array, np.ndarray) else array.detach().clone()


def bytes_of(array: Any) -> bytes:
    if not isinstance(array, np.ndarray):
        array = array.detach().contiguous().view(-1).view(sys.modules["torch"].uint8).numpy(force=True)
    return bytes(array.tobytes())


def digest_of(array: Any) -> Hashable:
    return digests_by_value(data_of(array))


def has_values_of(array: Any, other: Any) -> bool:
    """Bit for bit, however they lie in memory."""
    if not (isinstance(array, np.ndarray) and isinstance(other, np.ndarray)):
        return digest_of(array) == digest_of(other)
    return (array.shape, array.dtype) == (other.shape, other.dtype) and array.tobytes() == other.tobytes()


def unchanged_elements(array: Any, before: Any) -> bytes:
    """A bit for each element of a NumPy array that is as it was, or nothing if none is."""
    if not isinstance(before, np.ndarray) or (before.shape, before.dtype) != (array.shape, array.dtype):
        return b""
    bits = f"{'u' if array.itemsize in (1, 2, 4, 8) else 'V'}{array.itemsize}"
    mask = np.asarray(array.view(bits) == before.view(bits))
    return np.packbits(mask).tobytes() if mask.any() else b""


def mask_of(bits: bytes, shape: tuple[int, ...]) -> np.ndarray:
    return np.unpackbits(np.frombuffer(bits, np.uint8), count=math.prod(shape)).view(bool).reshape(shape)


def is_read_only(array: Any) -> bool:
    """One that owns its memory may be made writeable for a moment in each step."""
    return isinstance(array, np.ndarray) and not (array.flags.writeable or array.flags.owndata)


def is_outside(array: Any) -> bool:
    """Say whether no restore may write to it."""
    return is_read_only(array) or mappings.file_of(array) is not None


@contextlib.contextmanager
def writing(array: np.ndarray) -> Iterator[None]:
    if was_locked := not array.flags.writeable:
        array.flags.writeable = True
    try:
        yield
    finally:
        if was_locked:
            array.flags.writeable = False


def takes_copy(array: Any, data: Any) -> bool:
    """False if `fill` would give the tensor the data's own memory."""
    if isinstance(array, np.ndarray) or isinstance(data, np.ndarray):
        return True
    fits = (array.shape, array.dtype) == (data.shape, data.dtype)
    return fits and is_dense(array) and 0 not in array.stride()


def fill(array: Any, data: Any) -> bool:
    """Overwrite the array in place. Returns False if the data does not fit, or a file has other data."""
    if isinstance(array, np.ndarray) != isinstance(data, np.ndarray):
        return False
    fits = (array.shape, array.dtype) == (data.shape, data.dtype)
    if mappings.file_of(array):
        return has_values_of(array, data)
    if isinstance(array, np.ndarray):
        if fits and not is_read_only(array):
            with writing(array):
                array[...] = data
        return bool(fits)
    if takes_copy(array, data):
        array.data.copy_(data)
    else:
        array.data = data
    return True


def storage_of(array: Any) -> tuple[Hashable, bool]:
    """Name the memory that the array lies in, and say whether the array is all of it, in order."""
    if isinstance(array, np.ndarray):
        base = array.base if isinstance(array.base, np.ndarray) else array
        return id(base), array.nbytes == base.nbytes and array.flags.forc
    if not is_dense(array) or not array.numel():
        return id(array), False
    storage = array.untyped_storage()
    return (storage.data_ptr(), array.dtype), array.nbytes == storage.nbytes() and array.is_contiguous()


def layout_in(owner: Any, view: Any) -> tuple[Any, ...]:
    if isinstance(view, np.ndarray):
        return view.shape, view.dtype, view.ctypes.data - owner.ctypes.data, view.strides
    return tuple(view.shape), view.stride(), view.storage_offset()


def view_of(owner: Any, layout: tuple[Any, ...]) -> Any:
    if isinstance(owner, np.ndarray):
        shape, dtype, offset, strides = layout
        return np.ndarray(shape, dtype, owner.ravel(order="K"), offset, strides)
    return owner.detach().as_strided(*layout)


def autograd_of(array: Any) -> tuple[str, bool, Any] | None:
    """A tensor's role, whether it requires a gradient, and its gradient."""
    if isinstance(array, np.ndarray):
        return None
    if not array.is_leaf:
        return "result", True, None
    role = "parameter" if isinstance(array, sys.modules["torch"].nn.Parameter) else "leaf"
    return role, array.requires_grad, array.grad


def hooks_of(array: Any) -> int:
    """Changes when a hook on a tensor's gradient is added or removed. PyTorch pickles none."""
    return sum(key + 1 for key in users_hooks(array))


def next_hook_id(at_least: int = 0) -> int:
    """PyTorch keys all hooks by one counter. If it fell behind, a new hook would replace a restored one."""
    if not (at_least or "torch" in sys.modules):
        return 0
    handles = importlib.import_module("torch.utils.hooks").RemovableHandle
    handles.next_id = max(handles.next_id, at_least)
    return int(handles.next_id)


def with_autograd(array: Any, autograd: tuple[str, bool, Any] | None) -> Any:
    if autograd is None:
        return array
    role, requires_grad, gradient = autograd
    if role == "result":
        if array.is_leaf:
            array.requires_grad_().register_hook(_refuse_backward)
            return array.clone()
        return array
    parameter = sys.modules["torch"].nn.Parameter
    if role == "parameter" and not isinstance(array, parameter):
        array = parameter(array, requires_grad)
    array.requires_grad_(requires_grad).grad = gradient
    return array


def _refuse_backward(_: object) -> NoReturn:
    raise RuntimeError(
        "backward() reached a tensor that was computed before the checkpoint, and an autograd graph cannot "
        "be saved. Call backward() in the step that computes a loss: the gradients add up, and are saved"
    )
