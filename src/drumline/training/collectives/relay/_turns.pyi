def ring(bell: int, sleeper: int, /) -> None:
    """Write to the eventfd. Unless `sleeper` is 0, first bind that thread to this core, and then yield to it."""
