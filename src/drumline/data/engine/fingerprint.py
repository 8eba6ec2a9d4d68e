"""A digest of what a plan computes, which is the same in every process that builds the same plan."""

import dataclasses
import dis
import io
import types
from collections.abc import Iterator, Sequence
from typing import Any

import cloudpickle
import polars as pl
import xxhash

from drumline.data.engine import codec
from drumline.data.expressions import NOT_FINITE
from drumline.data.plan import Plan, Scan, walk


def fingerprint(plan: Plan, pins: Sequence[bytes]) -> str:
    numbers: dict[Plan, int] = {}
    described: list[Any] = [pins]
    for node in walk(plan):
        numbers[node] = len(numbers)
        fields = [getattr(node, f.name) for f in dataclasses.fields(node) if f.compare and f.name != "inputs"]
        settings = node.source.identity if isinstance(node, Scan) else fields
        described.append((node.operator, [numbers[child] for child in node.inputs], settings))
    _Describer(text := io.BytesIO()).dump(described)
    return xxhash.xxh3_128_hexdigest(text.getbuffer())


class _Describer(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles, leaving out what differs between processes: paths, class ids, the order of sets."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self._seen: dict[int, tuple[int, object]] = {}

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, str):  # Or the bytes would tell which equal strings are one object.
            return int.from_bytes(xxhash.xxh3_128_digest(value.encode(errors="surrogatepass")), "little")
        if isinstance(value, set | frozenset):
            return sorted(value, key=repr)
        if isinstance(value, pl.Expr):
            text = value.meta.serialize(format="json")
            if '"AnonymousFunction"' in text:
                return [str(value)]
            return [text, str(value)] if NOT_FINITE.search(text) else [text]
        if isinstance(value, pl.Series):
            return [value.to_frame()]
        if isinstance(value, pl.DataFrame):
            return [str(value.schema), codec.digest([codec.codec_for(value).portable(value)])]
        if isinstance(value, types.CodeType):
            return [value.co_code, value.co_consts, value.co_names]
        if isinstance(value, types.ModuleType):
            return [value.__name__]
        if isinstance(value, types.FunctionType | type):
            if id(value) in self._seen:
                return self._seen[id(value)][0]
            self._seen[id(value)] = len(self._seen), value
            return [value.__qualname__, *_definition(value)]
        return None


def _definition(value: types.FunctionType | type) -> Iterator[Any]:
    """Of code that is imported by name, the globals stay behind when it is sent, so they are left out."""
    is_sent = value.__module__ == "__main__" or "<" in value.__qualname__
    if isinstance(value, type):
        if is_sent:
            yield {name: item for name, item in vars(value).items() if isinstance(item, _CLASS_CONTENT)}
        return
    yield value.__code__
    if is_sent:
        yield value.__defaults__, value.__kwdefaults__
        yield [cell.cell_contents for cell in value.__closure__ or () if cell != types.CellType()]
        yield [value.__globals__[name] for name in _names(value.__code__) if name in value.__globals__]


_CLASS_CONTENT = (types.FunctionType, int, float, str, bytes, tuple, list, pl.Expr, pl.DataFrame)


def _names(code: types.CodeType) -> Iterator[str]:
    yield from (op.argval for op in dis.get_instructions(code) if op.opname in ("LOAD_GLOBAL", "LOAD_NAME"))
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _names(constant)
