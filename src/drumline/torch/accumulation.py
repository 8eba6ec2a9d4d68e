"""A name that checkpoints of format 6 may hold."""

from types import SimpleNamespace


class Debt(SimpleNamespace):
    """An attribute of a parameter, which nothing reads."""
