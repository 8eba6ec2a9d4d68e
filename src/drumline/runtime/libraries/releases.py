"""Refuses a release of a library whose private parts an adapter does not know."""

from types import ModuleType

from packaging.specifiers import SpecifierSet


def require_release(library: ModuleType, supported: str) -> None:
    """The adapter and its extra have the library's name."""
    name, installed = library.__name__, library.__version__
    if not SpecifierSet(supported).contains(installed, prereleases=True):
        raise ImportError(
            f"drumline.{name} needs {name}{supported}, but {installed} is installed. "
            f"Install Drumline's `{name}` extra"
        )
