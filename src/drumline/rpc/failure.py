"""The one form in which an error leaves a process: in a reply, in a task's value, or in a run's record."""

from typing import Self

from msgspec import Struct

from drumline import errors
from drumline.errors import Error


class RemoteError(Error):
    """The peer's handler failed unexpectedly, which is a bug."""


class Failure(Struct, array_like=True, gc=False):
    """A reply carries only the first two fields, which is the pair that every release reads."""

    kind: str  # The name of a `drumline.Error` class.
    message: str
    cause: bytes | None = None  # The user's own exception, if it could be pickled.

    @classmethod
    def public(cls, error: Error, prefix: str = "") -> Self:
        """Name the nearest class that programs can catch."""
        kind = next(each.__name__ for each in type(error).__mro__ if each.__name__ in errors.__all__)
        return cls(kind, f"{prefix}{error}")

    def __str__(self) -> str:
        """Run records store this text."""
        return f"{self.kind}: {self.message}"

    def error(self) -> Error:
        classes: list[type[Error]] = [Error]
        for known in classes:
            if known.__name__ == self.kind:
                return known(self.message)
            classes += known.__subclasses__()
        return RemoteError(str(self))
