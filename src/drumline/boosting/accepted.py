"""The settings that several workers accept. Tests compare each of them with the library alone."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Accepted:
    """Names and values are separated by white space."""

    library: str
    free: str  # Parameters that may have any value.
    choices: Mapping[str, str]  # The others, with their values in lower case.
    reasons: Mapping[str, str]  # For a refused name or "name=value": why, and what else to write.

    def check(self, settings: Iterable[tuple[str, Any]]) -> None:
        """A parameter with several values, such as the metrics, comes once for each."""
        for name, value in settings:
            text, choices = str(value).lower(), self.choices.get(name, "").split()
            if name in self.free.split() or text in choices:
                continue
            known = self.reasons.get(f"{name}={text}") or self.reasons.get(name)
            advice = f"Use one of {', '.join(choices)}" if choices else "Leave it out"
            reason = known or f"it is not known to give the same model as on one. {advice}"
            raise ValueError(
                f"{self.library}'s {name}={value!r} is refused on several workers: {reason}, or set workers=1"
            )
