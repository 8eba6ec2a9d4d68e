"""The generator behind C's `rand` and `random`, from which native code may draw."""

import ctypes

_WORDS = 1, 7, 15, 31, 63  # After its first word, by the kind of generator. That word has kind and position.
_libc = ctypes.PyDLL(None)
_libc.initstate.restype = _libc.setstate.restype = ctypes.c_void_p
_spare = ctypes.create_string_buffer(8)
_restored = ctypes.create_string_buffer(256)
_is_known = hasattr(_libc, "gnu_get_libc_version")  # Another C library has another layout.


def read_state(_: object) -> bytes | None:
    """The library notes its position in a state only when it is given another."""
    if not _is_known:
        return None
    own = _libc.initstate(1, _spare, ctypes.c_size_t(len(_spare)))
    kind = ctypes.c_int32.from_address(own).value % len(_WORDS)
    state = ctypes.string_at(own, 4 + 4 * _WORDS[kind])
    _libc.setstate(ctypes.c_void_p(own))
    return state


def write_state(_: object, state: bytes) -> None:
    if _is_known:
        _libc.initstate(1, _spare, ctypes.c_size_t(len(_spare)))
        _restored.raw = state
        _libc.setstate(_restored)
