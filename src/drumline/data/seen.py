"""What a job has seen of a table or a kept name, so that no write undoes a commit that came after that.

No plan shows rows that went through `collect`, a task or an earlier step, so the job's reads are noted. They
stand until the job has written or been refused there, and has then read again. See journal/seen-versions.md.
"""

import os
from typing import Any, NamedTuple

from drumline.runtime.replay import effects, facts
from drumline.runtime.variables.following import follower

_READ, _WROTE, _REFUSED = "read", "wrote", "refused"


class Read(NamedTuple):
    version: Any  # None if there was nothing to read.
    step: str


class Seen(NamedTuple):
    kind: str
    key: str

    def read(self, version: object) -> None:
        # An executor's rows come from a plan, and a worker's import repeats the program's.
        if not (effects.is_executor or follower.is_importing):
            facts.note(self.kind, self.key, (_READ, version))

    def wrote(self, version: object) -> None:
        facts.note(self.kind, self.key, (_WROTE, version))

    def refused(self) -> None:
        facts.note(self.kind, self.key, (_REFUSED, None))

    def reads(self) -> list[Read]:
        """Those on which the job's next write may rest, oldest first."""
        reads, last = list[Read](), _READ
        for fact in facts.find(self.kind, self.key):
            deed, version = fact.value
            if deed == _READ:
                reads = [*(reads if last == _READ else ()), Read(version, fact.step)]
            last = deed
        return [each for each in reads if each.version is not None] or reads

    def own(self) -> list[Any]:
        """The versions that the job has made, which outlast a `--redo`."""
        noted = (fact.value for fact in facts.find(self.kind, self.key, with_redone=True))
        return [version for deed, version in noted if deed == _WROTE]


def parquet_table(folder: str) -> Seen:
    """Its versions are its receipts' numbers, and those that the job has made are their writes' tags."""
    return Seen("parquet", os.path.realpath(folder) if folder.startswith("/") else folder)


def advice(step: str, is_stored: bool) -> str:
    """For a write that was refused. `step` made the oldest read, if there was one."""
    if is_stored:
        return f"To read it anew, --redo {step or 'its step'}"
    return "Read it again, and repeat the write" + ("" if step in ("", "program") else f", or --redo {step}")
