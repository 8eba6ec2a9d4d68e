"""The user's modules and included files, which a later attempt compares whole."""

import xxhash
from msgspec import Struct

from drumline.runtime.reruns.retries import included_digest
from drumline.runtime.session import Session


class Code(Struct, frozen=True):
    """All of the program that its workers can have run, apart from the script, which travels by value."""

    modules: dict[str, str]  # A digest of each of the user's that a worker had imported.
    included: str  # A digest of all that `submit` sent beside modules.

    @classmethod
    def used_so_far(cls, session: Session) -> "Code":
        assert session.modules
        return cls(
            {name: _source_digest(session, name) for name in list(session.modules.served)}, included_digest()
        )

    def edit(self, session: Session) -> str:
        """What is not as it was, if anything."""
        for name, digest in self.modules.items():
            if _source_digest(session, name) != digest:
                return f"the module {name}"
        return "an included file" if self.included != included_digest() else ""


def _source_digest(session: Session, name: str) -> str:
    """What the program has set in the module counts among a call's values."""
    module = session.modules and session.modules.find(name)
    return xxhash.xxh3_64_hexdigest(module.source) if module else ""
