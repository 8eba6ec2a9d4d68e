"""The library that stands before libc in workers and their children, built from `_libc_shim.c`."""

import ctypes
import functools
import os

TELLING, OF_LISTING = 0o20000000, os.O_EXCL  # The flags of an open by which it tells of a test.
TOLD = 0x746F6C64  # The sixth argument of a test that it has dealt with.
_AT_FDCWD = -100
_library = ctypes.CDLL(None)
is_loaded = hasattr(_library, "drumline_tell")


def added_to(environment: dict[str, str]) -> dict[str, str]:
    # A program built with AddressSanitizer would refuse to start after any other library.
    added = {"LD_PRELOAD": _path(), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    return environment | {name: f"{environment.get(name, '')}:{added[name]}".lstrip(":") for name in added}


@functools.cache
def _path() -> str:
    path = os.path.join(os.path.dirname(__file__), "_libc_shim.abi3.so")
    if set(path).isdisjoint(" :$"):  # The loader has no way to quote these.
        return path
    return f"/proc/{os.getpid()}/fd/{os.open(path, os.O_RDONLY)}"


def leave_out_pythons_tests() -> None:
    if is_loaded:
        _library.drumline_set_python(*map(ctypes.c_ulong, span_of("Py_Initialize")))


def tell_of_test(path: str) -> None:
    if is_loaded:
        _library.drumline_tell(_AT_FDCWD, os.fsencode(path), 0)


def expect_own_connection() -> None:
    if is_loaded:
        _library.drumline_expect_own_connection()


def take_connected() -> bool:
    """Whether any other connection has been tried since the last call."""
    flag = ctypes.c_int.in_dll(_library, "drumline_has_connected") if is_loaded else ctypes.c_int()
    if has_connected := bool(flag.value):
        flag.value = 0
    return has_connected


def span_of_bare_call() -> tuple[int, int]:
    """Of libc's own `syscall`, which code can reach through a handle of libc."""
    start = ctypes.CFUNCTYPE(ctypes.c_ulong)(("drumline_bare_call", _library))() if is_loaded else 0
    return start, start + 64


@functools.cache
def span_of(function: str) -> tuple[int, int]:
    """The addresses of the code that was loaded with it."""
    address = ctypes.cast(_library[function], ctypes.c_void_p).value or 0
    with open("/proc/self/maps", "rb") as maps:
        spans = ([int(each, 16) for each in line.split()[0].split(b"-")] for line in maps)
        return next((start, end) for start, end in spans if start <= address < end)
