from collections.abc import Callable

from drumline.training.collectives.relay.frames import Frame, Outlet
from drumline.training.collectives.relay.hub import Adder, Sender, Usual
from drumline.training.collectives.relay.team_end import Pattern
from drumline.training.collectives.relay.trees import Name

def ring(bell: int, sleeper: int, /) -> None:
    """Write to the eventfd. Unless `sleeper` is 0, first bind that thread to this core, and then yield."""

def repeat(pattern: Pattern, outlet: Outlet, call: int, previous: int, turn_s: float, /) -> list[Frame]:
    """If all members offer this call with one stamp and the pattern's form, add and send its parts.

    Returns their frames, or none.
    """

def place(
    expected: dict[bytes, tuple[memoryview, Callable[[], None]]],
    placed: list[tuple[int, memoryview]],
    relay: int,
    text: memoryview,
    /,
) -> int:
    """If the text begins with a whole answer that is expected, copy it to its place, and return its size.

    Otherwise return 0. The answer moves from `expected` to `placed`, and the last one's function is called.
    """

def add(adder: Adder, names: list[Name], part: memoryview, /) -> None:
    """Add each of the part's subtrees, in place, as far up the tree as those that wait allow."""

def take(usual: dict[bytes, Usual], senders: dict[int, Sender], relay: int, text: memoryview, /) -> int:
    """If the text begins with a whole part that is `usual`, time it and count it, and return its size.

    Otherwise return 0.
    """
