"""The record of set-up as it is stored. Any text may be a secret, so only its digest can be read."""

import datetime
import pickle
import zlib
from numbers import Number
from types import NoneType
from typing import Any

import numpy as np
from xxhash import xxh3_128_hexdigest

from drumline.training.member.set_up.record import HIDDEN, Node, Record
from drumline.training.member.state import sealing

_LABEL = "the record of set-up"
_KEYS = -1  # In place of a node's index, for the texts that are keys of dicts.
_SEALED_KEY = "<a key that another token has sealed"
_NUMBERS = (Number, NoneType, np.bool_, np.datetime64, datetime.date, datetime.time, datetime.timedelta)


def seal(record: Record) -> tuple[bytes, bytes]:
    """Returns the record without the values that may hold a text, and those values, encrypted."""
    nodes, values = list(record.nodes), dict[int, Any]()
    for index, node in enumerate(nodes):
        if _may_hold_text(node, record.objects[index]):
            nodes[index], values[index] = _masked(node), (node.summary, node.kept)
        if node.kind == "mapping":
            nodes[index] = node._replace(edges={_masked_key(key): at for key, at in node.edges.items()})
    if keys := _keys_in(record):
        values[_KEYS] = keys
    return Record(nodes).encode(), sealing.seal(zlib.compress(pickle.dumps(values, 5), 1), _LABEL)


def unseal(readable: bytes, sealed: bytes | None, now: Record) -> Record:
    """Under another token, the values that set-up has made again come from `now`. The rest stay masked."""
    first = Record.decode(readable)
    if opened := sealed and sealing.unseal(sealed, _LABEL):
        values = pickle.loads(zlib.decompress(opened))
    else:
        made = {_masked(node)[:3]: (node.summary, node.kept) for node in now.nodes}
        masked = ((at, node[:3]) for at, node in enumerate(first.nodes) if node.kept is False)
        values = {at: made[key] for at, key in masked if key in made}
    keys = values.pop(_KEYS, None) or _keys_in(now)
    for index, (summary, kept) in values.items():
        first.nodes[index] = first.nodes[index]._replace(summary=summary, kept=kept)
    for node in [each for each in first.nodes if each.kind == "mapping"]:
        edges = {keys.get(key, key): at for key, at in node.edges.items()}
        node.edges.clear()
        node.edges.update(edges)
        for key, at in edges.items():
            if type(key) is str and key.startswith(_SEALED_KEY):
                first.nodes[at] = first.nodes[at]._replace(kept=False)
    return first


def is_masked(first: Record, index: int | None, partners: dict[int, int]) -> bool:
    """Say whether putting that node back needs a value that could not be opened."""
    needed = [] if index is None else [index]
    for each in needed:
        if each not in partners:
            needed += set(first.nodes[each].edges.values()).difference(needed)
    return any(first.nodes[each].kept is False for each in needed)


def digest(text: str | bytes) -> str:
    return xxh3_128_hexdigest(ascii(text).encode())


def _may_hold_text(node: Node, obj: object) -> bool:
    if node.kind == "array":
        return getattr(getattr(obj, "dtype", None), "kind", None) in ("S", "U", "V")
    if node.kind == "value":
        return not isinstance(obj, _NUMBERS) and not node.summary.startswith(HIDDEN)
    return node.kind == "whole" and node.kept is not None


def _keys_in(record: Record) -> dict[Any, Any]:
    keys = {key: None for node in record.nodes if node.kind == "mapping" for key in node.edges}
    return {_masked_key(key): key for key in keys if type(key) in (str, bytes)}


def _masked_key(key: Any) -> Any:
    return f"{_SEALED_KEY} #{digest(key)}>" if type(key) in (str, bytes) else key


def _masked(node: Node) -> Node:
    return node._replace(summary=f"a value that another token has sealed #{digest(node.summary)}", kept=False)
