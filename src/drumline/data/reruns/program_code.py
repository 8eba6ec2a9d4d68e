"""The user's modules and included files, which a later attempt compares whole."""

import sys

from msgspec import Struct

from drumline.runtime.ownership import is_users
from drumline.runtime.reruns.retries import included_digest
from drumline.runtime.session import Session


class Code(Struct, frozen=True):
    """All of the program that its workers can have run, apart from the script, which travels by value."""

    modules: dict[str, str]  # A digest of each of the user's that a worker had imported.
    included: str  # A digest of all that `submit` sent beside modules.

    @classmethod
    def used_so_far(cls, session: Session) -> "Code":
        assert session.modules
        return cls(dict(session.modules.served), included_digest())

    @classmethod
    def imported_so_far(cls, session: Session) -> "Code":
        """By the program itself."""
        assert session.modules
        names = (
            name for name in list(sys.modules) if name not in ("__main__", "__mp_main__") and is_users(name)
        )
        found = {name: session.modules.digest(name) for name in names}
        return cls({name: digest for name, digest in found.items() if digest}, included_digest())

    def edit(self, session: Session) -> str:
        """What is not as it was, if anything."""
        assert session.modules
        for name, digest in self.modules.items():
            if session.modules.digest(name) != digest:
                return f"the module {name}"
        return "an included file" if self.included != included_digest() else ""
