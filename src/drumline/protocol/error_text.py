"""Finds the exception in an error that has become text, with or without a traceback."""

import re

# What comes before an exception's own lines: a frame with its source, or the link to an earlier exception.
# Within an exception group, every line has a margin of bars.
_LEAD_IN = re.compile(
    r'^(?P<margin>(?: *\| )?)  File ".*", line \d+.*\n(?:(?P=margin) .*\n)*'
    r"|^(?:During handling of the above exception|The above exception was the direct cause).*\n",
    re.MULTILINE,
)


def headline(error: str) -> str:
    """Where it was raised, if its first line says so, and the first line of the last exception."""
    at = last_exception_at(error)
    heading = error[:at].partition("\n")[0]
    kept = [heading] if heading.endswith("failed:") else []
    for line in filter(None, (line.strip(" |") for line in error[at:].splitlines())):
        kept.append(line)
        if not line.endswith(":"):
            break
    return " ".join(kept)


def last_exception_at(error: str) -> int:
    return max((found.end() for found in _LEAD_IN.finditer(error)), default=0)
