"""An event loop whose time passes only while it waits, so that no stall of the process trips a timeout."""

import asyncio
import selectors


class _Selector(selectors.DefaultSelector):
    def __init__(self, waits):
        super().__init__()
        self.now, self._waits = 1000.0, waits

    def select(self, timeout):
        if not (ready := super().select(timeout if self._waits else 0)):
            self.now += timeout or 0
        return ready


def run(main, waits=True):
    """Like `asyncio.run`, for code with no threads. Unless it `waits`, as sockets need, its clock jumps."""
    loop = asyncio.SelectorEventLoop(selector := _Selector(waits))
    loop.time = lambda: selector.now
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(main)
