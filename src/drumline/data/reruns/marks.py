"""The marks by which a table's file names show which attempts have changed its rows in place.

A write over its own input passes on the marks of the files that it replaces, whoever makes it. So a later
attempt finds its predecessor's mark even after a compaction, or after another program's rewrite.
"""

from collections.abc import Iterable
from typing import NamedTuple

from drumline.data.io.written_names import MARK_DIGITS, marks_in

MOST_MARKS = 4  # The newest. They are part of each file's name.
_ATTEMPT_DIGITS = 4


class Mark(NamedTuple):
    scope: str  # See `scope_of`. It is empty in a program that is never started again.
    attempt: int

    @property
    def text(self) -> str:
        return self.scope and f"{self.scope}{self.attempt:0{_ATTEMPT_DIGITS}x}"

    def follows_any(self, marks: Iterable[str]) -> bool:
        """Whether one of them is an earlier attempt's."""
        return bool(self.scope) and any(each.startswith(self.scope) and each != self.text for each in marks)


def marks_of(paths: Iterable[str]) -> list[str]:
    """Oldest first."""
    return split("".join(dict.fromkeys(map(marks_in, paths))))


def split(marks: str) -> list[str]:
    return [marks[at : at + MARK_DIGITS] for at in range(0, len(marks), MARK_DIGITS)]


def passed_on(inherited: list[str], own: Mark | None) -> str:
    """What comes before a write's tag."""
    newest_first = dict.fromkeys(filter(None, [own.text if own else "", *reversed(inherited)]))
    return "".join(reversed(list(newest_first)[:MOST_MARKS]))
