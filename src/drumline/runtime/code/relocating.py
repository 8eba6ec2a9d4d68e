"""Points the paths in a pickle from one copy of a program's folder to another. Each attempt has its own."""

import os
import pickletools
import re
from collections import deque
from pathlib import PurePath

_PICKLE_STARTS = b"\x80\x04", b"\x80\x05"
_TEXTS, _MEMO_READS = ("SHORT_BINUNICODE", "BINUNICODE", "BINUNICODE8"), ("BINGET", "LONG_BINGET")
_BYTES = "SHORT_BINBYTES", "BINBYTES", "BINBYTES8"


def relocated(data: bytes, old: str, new: str) -> bytes:
    """It works on the opcodes, so it reaches every object, and the pickles within this one.

    A `Path` is pickled as its parts. Those of the old folder are popped, since the memo must keep its count.
    """
    old_parts = PurePath(old).parts
    if old == new or not data.startswith(_PICKLE_STARTS) or os.fsencode(old_parts[-1]) not in data:
        return data
    try:
        operations = list(pickletools.genops(data))
    except ValueError:  # These bytes only begin as a pickle does.
        return data
    mention = re.compile(re.escape(old) + r"(?!\w)")
    ends = [start for _, _, start in operations[1:]] + [len(data)]
    pushed: deque[object] = deque([None], len(old_parts))  # The last few values, if they are texts.
    memo: list[object] = []
    pieces = []
    for (opcode, argument, start), end in zip(operations, ends, strict=True):
        piece = data[start:end]
        if opcode.name == "FRAME":  # Optional, and its length may no longer hold.
            continue
        if opcode.name == "MEMOIZE":
            memo.append(pushed[-1])
            pieces.append(piece)
            continue
        if tuple(pushed) == old_parts:
            pieces += [b"0" * len(old_parts), *map(_push_text, PurePath(new).parts)]
        if opcode.name in _TEXTS and old in str(argument):
            piece = _push_text(mention.sub(lambda _: new, str(argument)))
        elif opcode.name in _BYTES and isinstance(argument, bytes):
            piece = _push(b"\x8e", relocated(argument, old, new))
        if opcode.name in _MEMO_READS and isinstance(argument, int):
            pushed.append(memo[argument])
        else:
            pushed.append(argument if opcode.name in _TEXTS else None)
        pieces.append(piece)
    return b"".join(pieces)


def _push_text(text: str) -> bytes:
    return _push(b"\x8d", text.encode(errors="surrogatepass"))


def _push(opcode: bytes, value: bytes) -> bytes:
    return opcode + len(value).to_bytes(8, "little") + value
