"""The versions that must agree between a program and the nodes, since pickles pass between them."""

import sys
from importlib import metadata

LIBRARIES = ("drumline", "cloudpickle", "numpy", "polars", "pyarrow")


def installed_versions() -> dict[str, str]:
    python = f"{sys.version_info.major}.{sys.version_info.minor}"
    return {"python": python} | {name: metadata.version(name) for name in LIBRARIES}
