"""Objects that cannot be saved, and need not be: the new process has its own."""

import contextlib
import functools
import io
import mmap
import sys
from typing import Any

# Each names a class, or a module for all of its classes. Subclasses count too.
_FILES = """_io io tempfile _csv.writer csv.DictWriter mmap h5py fsspec pyarrow.lib.NativeFile
    pyarrow.lib._CRecordBatchWriter pyarrow.parquet.core.ParquetWriter"""
_CONNECTIONS = """_socket ssl http urllib3 requests botocore boto3
    torch.distributed.distributed_c10d.ProcessGroup torch._C._distributed_c10d"""
_LOCKS = """_thread.lock _thread.RLock threading.Condition threading.Semaphore threading.Barrier filelock
    multiprocessing.synchronize"""
_LOGGERS = """logging loguru structlog torch.utils.tensorboard tensorboard tensorboardX wandb mlflow comet_ml
    neptune clearml aim dvclive lightning.fabric.loggers.logger.Logger prometheus_client"""
_PROFILERS = "_lsprof torch.profiler torch.autograd.profiler pyinstrument line_profiler viztracer"
PROGRESS_BARS = "tqdm rich progressbar alive_progress fastprogress"
# These hold nothing between two steps.
_IDLE = """weakref.ReferenceType weakref.ProxyType weakref.CallableProxyType _abc threadpoolctl
    contextlib._GeneratorContextManager contextlib._BaseExitStack concurrent.futures.thread
    functools.cached_property"""
# Drumline's own, which stand for this process or for something that lies elsewhere.
_OWN = "training.member runtime protocol lightning torch boosting lightgbm xgboost data.dataset"
_HANDLES = frozenset(f"drumline.{each}" for each in _OWN.split())
_EXEMPT = frozenset(
    f"{_FILES} {_CONNECTIONS} {_LOCKS} {_LOGGERS} {_PROFILERS} {PROGRESS_BARS} {_IDLE}".split()
)
# These never change, so set-up makes them again. One that the loop made would be lost.
_CONSTANT = frozenset(
    {"_struct.Struct", "numpy.ufunc", "torch.jit.ScriptFunction", "torch.ScriptMethod"}
    | {"torch.ConcreteModuleType", "torch.ParameterDict", "torch.BufferDict", "torch.ModuleDict"}
)
# Their attributes are only a handle on work that goes on elsewhere.
_RUNNING = frozenset({"threading.Thread", "multiprocessing", "subprocess", "concurrent.futures", "asyncio"})
UNKNOWN = -1


def is_exempt(obj: Any) -> bool:
    if "sqlite3.Connection" in _names_of(type(obj)):  # type: ignore[arg-type]
        with contextlib.suppress(sys.modules["sqlite3"].Error):  # It is closed, or another thread's.
            return bool(obj.execute("pragma database_list").fetchone()[2])  # Else it lies in memory.
        return True
    return not _EXEMPT.isdisjoint(_names_of(type(obj)))  # type: ignore[arg-type]


def is_handle(obj: object) -> bool:
    """Say whether two set-ups may each have their own. All other values are compared."""
    names = _names_of(type(obj))  # type: ignore[arg-type]
    return type(obj) not in (io.StringIO, io.BytesIO) and (is_exempt(obj) or not _HANDLES.isdisjoint(names))


def is_unwritten_database(obj: Any) -> bool:
    if "sqlite3.Connection" not in _names_of(type(obj)):  # type: ignore[arg-type]
        return False
    return not (obj.total_changes or obj.execute("pragma page_count").fetchone()[0])


def is_progress_bar(obj: object) -> bool:
    return not _names_of(type(obj)).isdisjoint(PROGRESS_BARS.split())  # type: ignore[arg-type]


def is_constant(obj: object) -> bool:
    return not _CONSTANT.isdisjoint(_names_of(type(obj)))  # type: ignore[arg-type]


def runs_elsewhere(obj: object) -> bool:
    return not _RUNNING.isdisjoint(_names_of(type(obj)))  # type: ignore[arg-type]


def read_position(file: Any) -> int | None:
    """The position of a mapping, or of an open file that is only read. Such a file is an iterator too."""
    if issubclass(type(file), mmap.mmap):
        return None if file.closed else int(file.tell())
    if not issubclass(type(file), io.IOBase) or file is sys.stdin:
        return None
    try:
        return int(file.tell()) if file.readable() and not file.writable() and file.seekable() else None
    except ValueError:  # It is closed.
        return None
    except OSError:  # After `next`, a text file does not say.
        return UNKNOWN


@functools.cache
def _names_of(cls: type) -> frozenset[str]:
    dotted = (f"{base.__module__}.{base.__name__}".split(".") for base in cls.__mro__)
    return frozenset(".".join(parts[: end + 1]) for parts in dotted for end in range(len(parts)))
