"""A job's program and workers must import one version of each library, or its results would mix several."""

import os
import sys
from collections.abc import Sequence

from drumline.protocol.types import MIXED_LIBRARIES_VARIABLE
from drumline.runtime.code.ownership import installed_version


class LibraryVersions:
    """The driver's record of the first version of each library that the job has imported."""

    def __init__(self) -> None:
        self._first: dict[str, tuple[str, str]] = {}  # With where that was.

    def objection(self, module: str, version: str, node: str) -> str | None:
        """To a worker's import."""
        if module not in self._first and module in sys.modules:
            parent = sys.modules.get(module.rpartition(".")[0])
            if own := installed_version(module, list(parent.__path__) if parent else None):
                self._first[module] = own, "in the program"
        return self._compare(module, version, f"on node {node}")

    def objection_to_program(self, module: str, folders: Sequence[str] | None) -> str | None:
        """To its import of a library that a worker has imported first."""
        version = module in self._first and installed_version(module, folders and list(folders))
        return self._compare(module, version, "in the program") if version else None

    def _compare(self, module: str, version: str, place: str) -> str | None:
        first, where = self._first.setdefault(module, (version, place))
        excepted = os.environ.get(MIXED_LIBRARIES_VARIABLE, "").replace(",", " ").split()
        if version == first or any(f"{module}.".startswith(f"{each}.") for each in excepted):
            return None
        return (
            f"the library {module} is version {version} {place}, and {first} {where}. "
            f"Install one version everywhere, or if that does not matter, run the program with "
            f"{MIXED_LIBRARIES_VARIABLE}={module}"
        )
