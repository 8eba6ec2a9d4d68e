from typing import Any

def glance(objects: list[Any], parts: list[Any], /) -> bool:
    """Fill an empty `parts` with what the objects hold, or else say whether they still hold just those.

    A dict holds its keys and values, a pair of a dict and a key that entry's value, and a tuple of one object
    its class. Any other object holds what the garbage collector sees in it.
    """
