"""The parts of a call's texts that are new in every attempt: random names, and stamps of the time of day.

Two calls that differ only in these are one call, made twice. Any other difference may be meant.
"""

import re
import uuid
from collections.abc import Iterable
from typing import Any

from drumline.data.logical.digests import Digester
from drumline.data.reruns.clock_readings import Interval, stamps_in
from drumline.runtime.reruns.draws import drawn_in

MOST_NAMES = 256  # Any more are data.


class _MaskingDigester(Digester):
    def __init__(self, names: Iterable[str]) -> None:
        super().__init__()
        self._names = re.compile("|".join(map(re.escape, sorted(names, key=len, reverse=True))) or "(?!)")

    def form(self, value: Any) -> str:
        if type(value) is uuid.UUID:
            return f"uuid {self.form(str(value))}"
        form = super().form(value)
        return self._names.sub("\0", form) if type(value) is str else form


def fresh_names(texts: Iterable[str]) -> list[str]:
    """Those in the texts that this attempt has drawn, or has read from the clock."""
    attempt = Interval.until_now()
    return sorted({name for text in texts for name in (*drawn_in(text), *stamps_in(text, attempt))})[
        :MOST_NAMES
    ]


def digest_without(names: Iterable[str], value: object) -> str:
    return _MaskingDigester(names).digest(value)
