"""Opens the record of set-up as format 5 stored it, with a plain digest of each text."""

import pickle
import zlib
from typing import Any

from xxhash import xxh3_64_hexdigest

from drumline.training.member.carried import arrays
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.record import Node, Record, compare
from drumline.training.member.set_up.sealed_record import LABEL, digest
from drumline.training.member.state import sealing
from drumline.training.member.state.in_place import is_torch

HIDDEN = "a text that may be a secret"  # Begins the summary of one that has nothing but a digest.
_KEYS = -1  # In place of a node's index, for the texts that are keys of dicts.
_SEALED_KEY = "<a key that another token has sealed"


def unseal(readable: bytes, sealed: bytes | None, now: Record) -> Record:
    """Under another token, the values that set-up has made again come from `now`. The rest stay masked."""
    first = Record.decode(readable)
    if opened := sealed and sealing.unseal(sealed, LABEL):
        values = pickle.loads(zlib.decompress(opened))
    else:
        made = {_masked(node): (node.summary, node.kept) for node in now.nodes}
        masked = ((at, node[:3]) for at, node in enumerate(first.nodes) if node.kept is False)
        values = {at: made[key] for at, key in masked if key in made}
    keys = values.pop(_KEYS, None) or _keys_in(now)
    hidden = {
        f"{HIDDEN} #{xxh3_64_hexdigest(ascii(text).encode())}": (node.summary, node.kept)
        for node, text in zip(now.nodes, now.objects, strict=False)
        if type(text) is str
    }
    values |= {at: hidden[node.summary] for at, node in enumerate(first.nodes) if node.summary in hidden}
    for index, (summary, kept) in values.items():
        first.nodes[index] = first.nodes[index]._replace(summary=summary, kept=kept)
    for node in [each for each in first.nodes if each.kind == "mapping"]:
        edges = {keys.get(key, key): at for key, at in node.edges.items()}
        node.edges.clear()
        node.edges.update(edges)
        for key, at in edges.items():
            if type(key) is str and key.startswith(_SEALED_KEY):
                first.nodes[at] = first.nodes[at]._replace(kept=False)
    _match_tensors(first, now)
    return first


def _match_tensors(first: Record, now: Record) -> None:
    """The digest of a tensor that was not contiguous had its address in it, so only its copy can tell."""
    for pair in compare(first, now)[0]:
        if pair.first and pair.now and first.nodes[pair.first].kind == "array":
            node = first.nodes[pair.first]
            both = value_of(node), now.array_at(pair.now)
            are_dense = all(is_torch(each, "Tensor") and arrays.is_dense(each) for each in both)
            if are_dense and arrays.has_values_of(*(each.contiguous() for each in both)):
                first.nodes[pair.first] = node._replace(summary=now.nodes[pair.now].summary)


def _keys_in(record: Record) -> dict[Any, Any]:
    keys = {key: None for node in record.nodes if node.kind == "mapping" for key in node.edges}
    return {f"{_SEALED_KEY} #{digest(key)}>": key for key in keys if isinstance(key, str | bytes)}


def _masked(node: Node) -> tuple[str, str, str]:
    return node.cls, node.kind, f"a value that another token has sealed #{digest(node.summary)}"
