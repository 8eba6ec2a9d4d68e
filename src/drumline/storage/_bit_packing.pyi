from typing import Any

def pack(data: Any, /) -> bytes:
    """Takes any bytes. The result begins with 0xff, and is a whole number of 8-byte words."""

def unpack(packed: Any, size: int, /) -> bytes:
    """`size` is that of the original."""
