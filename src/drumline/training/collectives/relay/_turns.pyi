from drumline.training.collectives.relay.hub import Adder, Sender, Usual
from drumline.training.collectives.relay.trees import Name

def ring(bell: int, sleeper: int, /) -> None:
    """Write to the eventfd. Unless `sleeper` is 0, first bind that thread to this core, and then yield."""

def add(adder: Adder, names: list[Name], part: memoryview, /) -> None:
    """Add each of the part's subtrees, in place, as far up the tree as those that wait allow."""

def take(usual: dict[bytes, Usual], senders: dict[int, Sender], relay: int, text: memoryview, /) -> int:
    """If the text begins with a whole part that is `usual`, time it and count it, and return its size.

    Otherwise return 0.
    """
