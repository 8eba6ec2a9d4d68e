"""A job's workers must all import one version of each library, or its results would mix several."""

import os

EXCEPTIONS_VARIABLE = "DRUMLINE_MIXED_LIBRARIES"


class LibraryVersions:
    """The driver's record of the first version of each library that a worker has imported."""

    def __init__(self) -> None:
        self._first: dict[str, tuple[str, str]] = {}  # With its node.

    def objection(self, module: str, version: str, node: str) -> str | None:
        first, where = self._first.setdefault(module, (version, node))
        excepted = os.environ.get(EXCEPTIONS_VARIABLE, "").replace(",", " ").split()
        if version == first or any(f"{module}.".startswith(f"{each}.") for each in excepted):
            return None
        return (
            f"the library {module} is version {version} on node {node}, and {first} on node {where}. "
            f"Install one version on all nodes, or if that does not matter, run the program with "
            f"{EXCEPTIONS_VARIABLE}={module}"
        )
