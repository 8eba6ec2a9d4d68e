"""Requests to a worker, from the program that leased it; and a worker's requests for the user's modules."""

from msgspec import Struct

from drumline.rpc.frames import Request


class Environment(Struct, frozen=True):
    """What a worker needs to run a program's code as the program itself would."""

    driver: str  # Serves the user's modules, and keeps the job's tasks, actors and refs.
    import_path: list[str]  # For compiled modules, which do not travel but may be on this machine too.
    shadowing: list[str]  # The user's modules that are named like a standard one.
    script: tuple[str, str] | None  # Path and text, for tracebacks.
    argv: list[bytes] = []  # A module that reads it as it is imported must find the program's.
    variables: dict[str, str] = {}  # From `submit --env`, and the version of datasets if one is named.


class Setup(Request[None], id=701):
    """The first request to a worker."""

    environment: Environment
    outlasts_resets: bool = False  # As the user's actors do, whose state nothing can make again.


class Module(Struct, frozen=True):
    path: str | None  # None for a namespace package.
    source: bytes
    package_path: list[str] | None
    before: dict[str, bytes] = {}  # The sheets of the program's other modules as its import began.
    after: bytes | None = None  # Its own, as that ended.
    refusal: str | None = None
    environment: dict[bytes, bytes | None] = {}  # Variables that its import must find as the program's did.
    asks_for_environment: bool = False  # For the variables that its import reads, beyond those above.


class FindModule(Request[Module | None], id=702):
    """The user's own module of this name, or None if it is installed or unknown."""

    name: str
    node: str
    version: str | None  # Of the library of this name that the worker has.
