"""Polars' global generator, whose state can be set by a seed but not read.

Its state is therefore the seed and the number of draws since. One more draw shows that number, since the
draws of a seed can be repeated. Without a seed from the program, its draws differ in every run anyway.
"""

import polars as pl

MOST_DRAWS, DRAWS_AT_ONCE = 10**9, 10**5
_DECK = pl.Series(range(24), dtype=pl.UInt8)  # Its orders outnumber the values of a draw.
_native = pl.set_random_seed.__globals__["plr"]  # Every name for that function leads here.
_set_seed = _native.set_random_seed
_known: tuple[int, int] | None = None  # The seed, and a number of draws that has been reached.


def watch_polars_seed() -> None:
    _native.set_random_seed = lambda seed: set_polars_state((seed, 0))


def polars_state() -> tuple[int, int] | None:
    if _known is None:
        return None
    drawn, (seed, reached) = _DECK.shuffle(), _known
    set_polars_state(_known)
    for draws in range(reached, MOST_DRAWS):
        if _DECK.shuffle().equals(drawn):
            set_polars_state((seed, draws))
            return seed, draws
    raise RuntimeError("the state of Polars' global generator cannot be saved. Pass `seed=` to each call")


def set_polars_state(state: tuple[int, int]) -> None:
    global _known
    _set_seed(state[0])
    for done in range(0, state[1], DRAWS_AT_ONCE):  # Each row takes one draw.
        pl.select(pl.repeat([0, 1], min(state[1] - done, DRAWS_AT_ONCE))).to_series().list.sample(1)
    _known = state
