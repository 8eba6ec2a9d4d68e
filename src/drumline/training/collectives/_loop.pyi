from typing import Any, TypeAlias

from drumline.training.collectives.link import Link

Buffer: TypeAlias = Any  # Contiguous.
Combiner: TypeAlias = tuple[int, int]  # Sum, min or max; and float32, float64 or int64; each from 0.

def exchange(
    link: Link, stamp: bytes, flags: int, outgoing: Buffer | None, incoming: Buffer | None, /
) -> int:
    """Send one frame while filling another, and return both sides' flags.

    It polls for `link.spin_s`, and then calls `link.wait`. It raises through `link.fail` and `link.refuse`.
    The bytes go through `link.move`, which encrypts, unless that is None.
    """

def combine(combiner: Combiner, lower: Buffer, upper: Buffer, out: Buffer, /) -> None: ...
def reduce(
    steps: tuple[tuple[Link, int, int, int, int, int], ...],
    stamp: bytes,
    flags: int,
    combiner: Combiner,
    source: Buffer,
    target: Buffer,
    scratch: Buffer,
    /,
) -> int:
    """Make each exchange in turn, combining what arrives, and return everyone's flags."""
