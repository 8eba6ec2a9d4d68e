"""The public names of the runtime."""

from drumline.core.connecting import connect, disconnect

__all__ = ["connect", "disconnect"]
