"""The caches that a function fills. Members take other pieces, so theirs come to hold other entries."""

from collections.abc import Mapping
from typing import Any

from drumline.training.member.carried import caches
from drumline.training.member.carried.kinds import CACHE, kind_of
from drumline.training.member.carried.marks import Leaf, Marks, marks_below

MOST_RECOMPUTED = 256  # Of one cache, in one check.


def misses_in(leaves: Mapping[str, Leaf]) -> dict[str, int]:
    return {
        name: value.cache_info().misses
        for name, (value, _) in leaves.items()
        if type(value) is CACHE and kind_of(value) == "link"
    }


def digest_unless_pure(cache: Any) -> int | None:
    """None if its function still gives what it holds. It then does not matter which entries a member has."""
    calls = caches.calls_of(cache, caches.table_of(cache) or caches.entries_of(cache) or [])
    if all(_is_current(cache, *call) for call in calls[:: len(calls) // MOST_RECOMPUTED + 1]):
        return None
    return sum(sum(marks_below({"": call}).values()) for call in calls)


def without_entries(marks: Marks, cache_names: list[str]) -> Marks:
    below = tuple(f"{name}." for name in cache_names)
    code = tuple(f"{name}.__wrapped__" for name in cache_names)
    return {name: each for name, each in marks.items() if not name.startswith(below) or name.startswith(code)}


def _is_current(cache: Any, arguments: tuple[Any, ...], keywords: dict[str, Any], result: Any) -> bool:
    if not (arguments or keywords):  # Its one entry is the same on all ranks, and may be slow to make.
        return False
    try:
        return marks_below({"": cache.__wrapped__(*arguments, **keywords)}) == marks_below({"": result})
    except Exception:
        return False
