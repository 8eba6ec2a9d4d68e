"""The global random generators, which give every attempt of a job the same numbers."""

import functools
import hmac
import os
import pickle
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

import xxhash
from msgspec import Struct

from drumline.protocol.types import FIRST_ID_VARIABLE, NONCE_VARIABLE
from drumline.runtime.on_import import on_import


class Move(Struct, frozen=True, array_like=True):
    """What a function has done to one generator."""

    before: str  # A digest of its state.
    after: bytes


class _Generator(NamedTuple):
    seed: Callable[[Any, int], object]
    get: Callable[[Any], Any]
    put: Callable[[Any, Any], object]


def _seed_polars(polars: Any, seed: int) -> None:
    polars.set_random_seed(seed)


def _state_of_polars(polars: Any) -> int:
    """It cannot be read, so the generator is seeded with its own next number."""
    drawn = polars.Series(range(256)).sample(8, with_replacement=True).to_list()
    _seed_polars(polars, seed := int.from_bytes(bytes(drawn)))
    return seed


_GENERATORS = {
    "random": _Generator(lambda m, seed: m.seed(seed), lambda m: m.getstate(), lambda m, to: m.setstate(to)),
    "numpy.random": _Generator(
        lambda m, seed: m.seed(seed), lambda m: m.get_state(legacy=False), lambda m, to: m.set_state(to)
    ),
    "polars": _Generator(_seed_polars, _state_of_polars, _seed_polars),
    "torch": _Generator(
        lambda m, seed: m.manual_seed(seed),
        lambda m: m.get_rng_state().numpy(),
        lambda m, to: m.set_rng_state(m.from_numpy(to)),
    ),
}
_awaited: dict[str, bytes] = {}  # The states of libraries that only a skipped function has imported.


def seed_all() -> None:
    """Another job gets another seed, and so does the same job number in another cluster."""
    # Release 0.4.0 seeded its jobs, which have no nonce, from the token.
    key = (os.environ.get(NONCE_VARIABLE) or os.environ["DRUMLINE_TOKEN"]).encode()
    job = os.environ.get(FIRST_ID_VARIABLE) or os.environ["DRUMLINE_JOB"]

    def begin(name: str, module: ModuleType) -> None:
        seed = hmac.digest(key, f"{job}/seed of {name.partition('.')[0]}".encode(), "sha256")[:4]
        _GENERATORS[name].seed(module, int.from_bytes(seed))
        if name in _awaited:
            _GENERATORS[name].put(module, pickle.loads(_awaited.pop(name)))

    for name in _GENERATORS:
        on_import(name, functools.partial(begin, name))


def states() -> dict[str, bytes]:
    loaded = ((name, module) for name in _GENERATORS if (module := _loaded(name)))
    return _awaited | {name: pickle.dumps(_GENERATORS[name].get(module)) for name, module in loaded}


def moves_since(before: dict[str, bytes]) -> dict[str, Move]:
    moved = ((name, now) for name, now in states().items() if now != before.get(name))
    return {name: Move(_digest(before.get(name)), now) for name, now in moved}


def repeat(moves: dict[str, Move], is_edited: bool) -> None:
    """An edit may have given a generator another seed, which must count."""
    now = states() if moves else {}
    for name, move in moves.items():
        if is_edited and _digest(now.get(name)) != move.before:
            continue
        if module := _loaded(name):
            _GENERATORS[name].put(module, pickle.loads(move.after))
        else:
            _awaited[name] = move.after


def _loaded(name: str) -> ModuleType | None:
    """None also while another thread is importing it."""
    module = sys.modules.get(name)
    return None if getattr(module and module.__spec__, "_initializing", False) else module


def _digest(state: bytes | None) -> str:
    return xxhash.xxh3_64_hexdigest(state or b"")
