"""Reads and writes an encoder's JSON, without a Python object for each of millions of ids."""

import json
from collections.abc import Mapping

import msgspec
import polars as pl


class State(msgspec.Struct):
    kind: str = ""
    version: int = 0
    columns: dict[str, msgspec.Raw] = {}


def parse(state: str) -> State:
    return msgspec.json.decode(state, type=State)


def values_in(state: str) -> dict[str, pl.Series]:
    """A vocabulary's, by column."""
    return {name: _series(bytes(raw)) for name, raw in parse(state).columns.items()}


def _series(text: bytes) -> pl.Series:
    if b'"' in text or text == b"[]":
        return pl.Series("value", msgspec.json.decode(text), pl.String)
    numbers = text[1:-1].replace(b" ", b"").replace(b",", b"\n")
    schema = {"value": pl.Int128 if b"-" in numbers else pl.UInt128}
    values = pl.read_csv(numbers, has_header=False, schema=schema)["value"]
    return values.cast(type_of_ids(values)).rechunk()


def type_of_ids(*ids: pl.Series) -> type[pl.Int128 | pl.UInt128]:
    needs_top_bit = any(each.cast(pl.Int128, strict=False).has_nulls() for each in ids)
    return pl.UInt128 if needs_top_bit else pl.Int128


def with_values(empty_state: str, values: Mapping[str, pl.Series]) -> str:
    """The text that `json.dumps` would give."""
    columns = ", ".join(f"{json.dumps(name)}: [{_items(each)}]" for name, each in values.items())
    return f"{empty_state.removesuffix('}}')}{columns}}}}}"


def _items(values: pl.Series) -> str:
    return ", ".join(json.dumps(part.to_series().to_list())[1:-1] for part in values.to_frame().iter_slices())
