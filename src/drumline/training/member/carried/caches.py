"""The entries of an `lru_cache` with a `maxsize`, which lie in a native list in the order of their use."""

import functools
import gc
import warnings
from collections.abc import Iterable
from types import FunctionType
from typing import Any

from drumline.training.member.carried.kinds import contents

Call = tuple[tuple[Any, ...], dict[str, Any], Any]  # Its arguments, keywords and result.

# It sets off the keywords in every cache's keys.
[_MARK] = (each for each in gc.get_referents(functools.cache(abs)) if type(each) is object)


def entries_of(cache: Any) -> list[Any] | None:
    """Keys and results in turn, the oldest first. None if they cannot be read, or could not be put back."""
    info, parts = cache.cache_info(), gc.get_referents(cache)
    if info.maxsize is None:
        return None
    # The collector sees the class, each entry's key, result and class, then the table and the function.
    end = 1 + 3 * info.currsize
    if len(parts) < end + 2 or type(parts[end]) is not dict or type(parts[end + 1]) is not FunctionType:
        return None
    keys, results = parts[1:end:3], parts[2:end:3]
    if set(map(id, keys)) != set(map(id, parts[end])):
        return None
    return [each for pair in zip(keys, results, strict=True) for each in pair]


def table_of(cache: Any) -> list[Any]:
    """Likewise for a cache with no limit, which keeps a plain dict. Empty for any other."""
    tables = (each for each in contents(cache, "link").values() if type(each) is dict)
    return [each for table in tables for pair in table.items() for each in pair]


def calls_of(cache: Any, entries: list[Any]) -> list[Call]:
    is_typed = int(cache.cache_parameters()["typed"])  # Then a key ends with the type of each argument.
    calls = []
    for key, result in zip(entries[::2], entries[1::2], strict=True):
        key = key if type(key) is tuple else (key,)
        count = next((at for at, each in enumerate(key) if each is _MARK), len(key) // (1 + is_typed))
        keywords = max(len(key) - count * (1 + is_typed) - 1, 0) // (2 + is_typed)
        pairs = key[count + 1 : count + 1 + 2 * keywords]
        calls.append((key[:count], dict(zip(pairs[::2], pairs[1::2], strict=True)), result))
    return calls


def refill(cache: Any, calls: Iterable[Call]) -> None:
    """Only a call makes an entry, so the function gets other code meanwhile, which gives the saved result."""
    # In a cache that was sent by value, it is not `__wrapped__` but a function that calls that.
    function, results = gc.get_referents(cache)[2 + 3 * cache.cache_info().currsize], list[Any]()
    code, stub = function.__code__, _stub.__code__
    constants = tuple(results.pop if each is ... else each for each in stub.co_consts)
    cache.cache_clear()
    with warnings.catch_warnings(action="ignore"):
        function.__code__ = stub.replace(co_consts=constants, co_freevars=code.co_freevars)
        try:
            for arguments, keywords, result in calls:
                results.append(result)
                cache(*arguments, **keywords)
        finally:
            function.__code__ = code


def _stub(*_: Any, **__: Any) -> Any:
    next_result: Any = ...  # `refill` replaces this constant.
    return next_result()
