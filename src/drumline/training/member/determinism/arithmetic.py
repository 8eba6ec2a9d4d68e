"""What decides how a member rounds. Bits are compared only between members for which it is the same."""

import contextlib
import os
import platform
import re
import sys

from drumline.storage.artifact_client import digest_of
from drumline.system.linux import processor_kind, processor_model

# The folders that installers leave. `importlib.metadata` would take longer than a member's whole start.
_LIBRARY = re.compile(
    r"(jaxlib|lightgbm|lightning|mkl|numba|numpy|polars|scikit_learn|scipy|torch|xgboost(_cpu)?)-.*-info"
)
# These choose a library's kernels, or its number of threads.
_SETTING = re.compile(r"(ATEN|DNNL|MKL|NPY|ONEDNN|OPENBLAS|XLA)_|GLIBC_TUNABLES$")


def arithmetic(threads: int) -> str:
    """Call before the training function, so that what it imports or sets does not count."""
    libraries: set[str] = set()
    for folder in sys.path:
        with contextlib.suppress(OSError):
            libraries.update(filter(_LIBRARY.fullmatch, os.listdir(folder)))
    settings = sorted(each for each in os.environ.items() if _SETTING.match(each[0]))
    processor = processor_kind(), processor_model(), min(threads, len(os.sched_getaffinity(0)))
    system = sys.version_info[:2], platform.libc_ver()
    return digest_of(repr((processor, system, sorted(libraries), settings)).encode())
