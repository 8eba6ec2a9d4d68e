"""The versions that must agree between a program and the nodes, since pickles pass between them."""

import contextlib
import sys
from collections.abc import Container
from importlib import metadata

LIBRARIES = ("drumline", "cloudpickle", "numpy", "polars", "pyarrow")
# By module. These matter only to a program that has imported them.
OPTIONAL_LIBRARIES = {name: name for name in ("jax", "pandas", "scipy", "torch")} | {
    "sklearn": "scikit-learn"
}


def installed_versions(modules: Container[str] = OPTIONAL_LIBRARIES) -> dict[str, str]:
    versions = {"python": f"{sys.version_info.major}.{sys.version_info.minor}"}
    versions |= {name: metadata.version(name) for name in LIBRARIES}
    for module, name in OPTIONAL_LIBRARIES.items():
        if module in modules:
            with contextlib.suppress(metadata.PackageNotFoundError):
                # Builds of one release, such as 2.13.0+cpu and 2.13.0+cu130, read each other's pickles.
                versions[name] = metadata.version(name).partition("+")[0]
    return versions
