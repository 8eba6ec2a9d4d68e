from typing import Any

from drumline.training.collectives.link import Link
from drumline.training.collectives.stripes import Circle

def run(
    instructions: bytes,
    links: tuple[Link | Circle, ...],
    stamp: bytes,
    flags: int,
    combiner: tuple[int, int],
    buffers: tuple[Any, Any, Any, Any],
    spin_s: float,
    /,
) -> int:
    """Carry out a `Schedule` without the GIL, and return the union of all flags that it has seen.

    The combiner is sum, min or max; and float32, float64 or int64; each from 0. The buffers are contiguous,
    and in the order of `Buffer`. A wait polls for `spin_s` before it sleeps.
    Bytes go through `link.move`, which encrypts, unless that is None. Errors are raised by `link.fail`,
    `link.refuse` and `link.check_health`, which is called while nothing moves.
    """

def combine_tree(combiner: tuple[int, int], steps: Any, vectors: Any, start: int, out: Any, /) -> None:
    """`steps` are int64 in postfix order: a vector's offset in `vectors`, or -1 to combine the last two.

    `out` gets the result from byte `start` on, and is apart from the vectors.
    """
