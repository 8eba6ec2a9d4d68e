"""Whether a worker's code may read files in a way that `opened_files` cannot watch."""

import sys
from collections.abc import Container
from types import FrameType
from typing import Any

from drumline.runtime.ownership import is_users

_STARTS_NATIVE_CODE = {"ctypes.dlopen", "os.posix_spawn", "os.system", "sqlite3.connect", "subprocess.Popen"}
_CALLS_THROUGH = {"ctypes", "os", "sqlite3", "subprocess"}  # Others have their own reasons.
_OTHER_STANDARD = sys.stdlib_module_names - _CALLS_THROUGH
_IMPORTS = {"_frozen_importlib", "_frozen_importlib_external", "cloudpickle", "importlib", "pickle"}
# These open their input through Python or a watched reader, or have none. Drumline uses the last row.
_WATCHED_NAMES = """
    joblib lightgbm lightning matplotlib networkx numba numpy pandas PIL polars pyarrow pytorch_lightning
    scipy seaborn sklearn statsmodels sympy threadpoolctl torch torchmetrics xgboost
    jinja2 mlflow orjson psutil pydantic regex tensorboard tqdm wandb yaml
    aiohttp boto3 botocore cryptography msgspec numcodecs OpenSSL requests rich urllib3 uvloop xxhash
"""
_WATCHED = set(_WATCHED_NAMES.split())


def is_unseen(event: str, arguments: tuple[Any, ...]) -> bool:
    """For an audit hook: whether the event starts a program, a database or another library's native code."""
    if event == "os.fork":  # As for the workers of a `DataLoader`.
        return _entry(sys._getframe(1).f_back)[1]
    is_extension = event == "import" and arguments[1] is not None
    if not (is_extension or event in _STARTS_NATIVE_CODE):
        return False
    if not is_extension:
        return is_users_doing(sys._getframe(1).f_back, _OTHER_STANDARD)
    package = _entry(sys._getframe(1).f_back)[0]  # Drumline imports what a pickled function names.
    return (package or arguments[0].partition(".")[0]) not in (
        *_WATCHED,
        *sys.stdlib_module_names,
        "drumline",
    )


def is_users_doing(frame: FrameType | None, known: Container[str] = ()) -> bool:
    """Whether the user's code has called it, and not through a watched or `known` library."""
    package, is_for_user = _entry(frame)
    return is_for_user and package not in _WATCHED and package not in known


def _entry(frame: FrameType | None) -> tuple[str, bool]:
    """The package that the user's or Drumline's code has called, and whether it was the user's."""
    called = ""
    while frame:
        module = frame.f_globals.get("__name__") or ""
        if (package := module.partition(".")[0]) not in _IMPORTS and module:
            if package == "drumline" or is_users(module):
                return called, package != "drumline"
            called = package
        frame = frame.f_back
    return called, False
