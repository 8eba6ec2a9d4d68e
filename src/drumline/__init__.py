"""Drumline: preprocess huge data and train on it with a lockstep gang, on one cluster runtime."""

import sys
from importlib import import_module
from importlib.util import find_spec
from types import ModuleType
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from drumline.data.api import *  # noqa: F403
    from drumline.errors import *  # noqa: F403
    from drumline.runtime.api import *  # noqa: F403
    from drumline.steps.api import *  # noqa: F403
    from drumline.training.api import *  # noqa: F403

__version__ = "0.8.0"

# The lightest first, so that a name loads only the layers that it needs.
_PUBLIC_MODULES = ("errors", "runtime.api", "steps.api", "data.api", "training.api")


def _load(path: str) -> ModuleType:
    """Imports make many objects that all live on, so looking for garbage among them is wasted time."""
    name = f"drumline.{path}"
    if name in sys.modules:
        return import_module(name)
    with import_module("drumline.system.garbage").making_lasting_objects():
        return import_module(name)


def _public_names() -> list[str]:
    return [name for path in _PUBLIC_MODULES for name in _load(path).__all__]


if not TYPE_CHECKING:
    # From now on, so that workers get the user's modules as they were imported, whatever is on disk later.
    if not sys.flags.no_site:  # Supervisors and wardens run none of those, and must be small.
        import_module("drumline.runtime.variables.finder").begin()

    # Nodes and controllers import this package too, and must not pay for NumPy and Polars.
    def __getattr__(name: str) -> Any:
        if name == "__all__":
            return _public_names()
        if not name.startswith("_"):
            if name.isidentifier() and find_spec(f"drumline.{name}"):
                return import_module(f"drumline.{name}")
            for path in _PUBLIC_MODULES:
                module = _load(path)
                if name in module.__all__:
                    globals()[name] = getattr(module, name)
                    return globals()[name]
        raise AttributeError(f"module 'drumline' has no attribute {name!r}")

    def __dir__() -> list[str]:
        return _public_names()
